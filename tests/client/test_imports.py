import subprocess
import sys


def test_api_imports_onnx_on_use():
    program = (
        "import sys, fedauc.api; assert 'onnx' not in sys.modules; "
        "from fedauc.api import export_onnx; assert 'onnx' in sys.modules"
    )
    subprocess.run([sys.executable, "-c", program], check=True)
