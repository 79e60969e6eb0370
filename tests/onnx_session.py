import onnxruntime


def open_session(path):
    """By default, ONNX Runtime spins a thread on every core, whatever the CPU affinity."""
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    return onnxruntime.InferenceSession(path, options)
