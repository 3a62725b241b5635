# The floor of an HLS join
