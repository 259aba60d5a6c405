import pytest

from tests.models.tiny import opened, saved


@pytest.mark.xfail(reason="`init` does not know these buffers by name, so they are in layers")
def test_the_buffers_of_apertus_are_frozen(tmp_path):
    module = saved(tmp_path, "apertus", num_key_value_heads=2)
    in_layers = {spec.name for layer in opened(tmp_path).layout.layers for spec in layer.tensors}
    assert not in_layers & dict(module.named_buffers()).keys()
