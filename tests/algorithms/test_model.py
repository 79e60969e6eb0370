import pytest

from fedauc.algorithms.model import MAX_PARAMETER_COUNT, ModelError, ModelSettings, create_model
from fedauc.protocol.member_messages import MAX_UPDATE_BYTES


def test_a_model_above_the_parameter_limit_is_refused():
    with pytest.raises(ModelError, match="has 279,041 parameters; the limit is 262,144"):
        create_model(ModelSettings(hidden_sizes=(512, 512)), input_width=30)


def test_the_largest_gradients_use_at_most_half_of_a_message():
    class_count, bytes_per_value = 2, 2
    assert class_count * bytes_per_value * MAX_PARAMETER_COUNT <= MAX_UPDATE_BYTES / 2
