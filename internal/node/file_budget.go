package node

// FileBudget divides the limit of open files among a node's listeners. At its share, a listener replaces an
// idle connection. At the process's limit, every accept and dial would fail, also those of other nodes and operators.
type FileBudget struct {
	Limit, ViewerConnections, NodeConnections int
}

// newFileBudget leaves at least an eighth for outgoing connections, UDP sockets and files.
func newFileBudget(fileLimit int, hasViewers bool) FileBudget {
	if hasViewers {
		return FileBudget{Limit: fileLimit, ViewerConnections: fileLimit / 4 * 3, NodeConnections: min(fileLimit/8, maxConnections)}
	}
	return FileBudget{Limit: fileLimit, NodeConnections: min(fileLimit/4*3, maxConnections)}
}

// WarnOfFileLimit logs a warning if the node cannot hold connectionCount connections of viewers.
func (e *Environment) WarnOfFileLimit(connectionCount int) {
	if connectionCount > e.FileBudget.ViewerConnections {
		e.Logger.Warn("the limit of open files restricts HTTPS viewers; raise RLIMIT_NOFILE", "limit", e.FileBudget.Limit, "required", (connectionCount/3+2)*4)
	}
}
