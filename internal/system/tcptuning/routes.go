package tcptuning

import (
	"encoding/binary"
	"errors"
	"slices"
	"syscall"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

const (
	// expiryOffset is that of rta_expires in struct rta_cacheinfo.
	expiryOffset = 8
	// nextHopIDAttribute is RTA_NH_ID of linux/rtnetlink.h.
	nextHopIDAttribute = 30
)

// kernelRoute is a route as the kernel lists it. A netlink.Route would lose the source prefix, the preference and locked metrics.
type kernelRoute struct {
	header              *nl.RtMsg
	attributes, metrics attributeSet
}

type attributeSet map[uint16]syscall.NetlinkRouteAttr

// getNumber returns the 32 bits at offset in an attribute, or 0 if it is absent.
func (s attributeSet) getNumber(attributeType uint16, offset int) uint32 {
	if value := s[attributeType].Value; len(value) >= offset+4 {
		return binary.NativeEndian.Uint32(value[offset:])
	}
	return 0
}

// replacementKey is all by which the kernel selects the route to replace in a table. It ignores the device and the gateway.
type replacementKey struct {
	destination, source                            string
	destinationLength, sourceLength, typeOfService uint8
	priority                                       uint32
}

// raiseInitialWindows changes only the routes of device that a replacement addresses without ambiguity.
func raiseInitialWindows(device netlink.Link) (err error) {
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
		routesByKey, listErr := listMainRoutes(family)
		err = errors.Join(err, listErr)
		for _, routes := range routesByKey {
			// IPv4 replaces the first route with a key, which is also the one in use. IPv6 chooses by the kind of next hop.
			if (len(routes) == 1 || family == unix.AF_INET) && routes[0].needsTuning(device) {
				err = errors.Join(err, routes[0].raiseInitialWindow())
			}
		}
	}
	return err
}

// listMainRoutes returns the routes of the main table. Those with one key are in the kernel's order.
func listMainRoutes(family uint8) (map[replacementKey][]kernelRoute, error) {
	request := nl.NewNetlinkRequest(unix.RTM_GETROUTE, unix.NLM_F_DUMP)
	request.AddData(&nl.RtMsg{RtMsg: unix.RtMsg{Family: family}})
	messages, err := request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWROUTE)
	if err != nil {
		return nil, err
	}
	routesByKey := map[replacementKey][]kernelRoute{}
	for _, message := range messages {
		header := nl.DeserializeRtMsg(message)
		if header.Family != family || header.Table != unix.RT_TABLE_MAIN || header.Flags&unix.RTM_F_CLONED != 0 {
			continue
		}
		route := kernelRoute{header: header}
		if route.attributes, err = nl.ParseRouteAttrAsMap(message[header.Len():]); err != nil {
			return nil, err
		}
		if route.metrics, err = nl.ParseRouteAttrAsMap(route.attributes[unix.RTA_METRICS].Value); err != nil {
			return nil, err
		}
		key := replacementKey{
			destination: string(route.attributes[unix.RTA_DST].Value), destinationLength: header.Dst_len,
			source: string(route.attributes[unix.RTA_SRC].Value), sourceLength: header.Src_len,
			typeOfService: header.Tos, priority: route.attributes.getNumber(unix.RTA_PRIORITY, 0),
		}
		routesByKey[key] = append(routesByKey[key], route)
	}
	return routesByKey, nil
}

// needsTuning leaves out the routes that the kernel or a routing daemon maintains, and those whose replacement would lose
// their expiry or their next-hop object. A route with several next hops has no RTA_OIF.
func (r kernelRoute) needsTuning(device netlink.Link) bool {
	return int(r.attributes.getNumber(unix.RTA_OIF, 0)) == device.Attrs().Index &&
		slices.Contains([]uint8{unix.RTPROT_BOOT, unix.RTPROT_STATIC, unix.RTPROT_DHCP}, r.header.Protocol) &&
		r.attributes.getNumber(unix.RTA_CACHEINFO, expiryOffset) == 0 && r.attributes.getNumber(nextHopIDAttribute, 0) == 0 &&
		r.metrics.getNumber(unix.RTAX_INITCWND, 0) < initialWindow
}

// raiseInitialWindow replaces the route with a copy that differs in nothing else.
func (r kernelRoute) raiseInitialWindow() error {
	request := nl.NewNetlinkRequest(unix.RTM_NEWROUTE, unix.NLM_F_REPLACE|unix.NLM_F_ACK)
	r.header.Flags &= unix.RTNH_F_ONLINK // The other flags are status, which the kernel rejects in a request.
	request.AddData(r.header)
	for attributeType, attribute := range r.attributes {
		if attributeType != unix.RTA_METRICS {
			request.AddData(nl.NewRtAttr(int(attributeType), attribute.Value))
		}
	}
	metrics := nl.NewRtAttr(unix.RTA_METRICS, nil)
	r.metrics[unix.RTAX_INITCWND] = syscall.NetlinkRouteAttr{Value: encodeNumber(initialWindow)}
	for metricType, metric := range r.metrics {
		metrics.AddRtAttr(int(metricType), metric.Value)
	}
	request.AddData(metrics)
	_, err := request.Execute(unix.NETLINK_ROUTE, 0)
	return err
}
