# warm-start-anchor
