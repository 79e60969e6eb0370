# tail-loss
