"""The helper's share of the members: it expands their masks, and never sees a masked update."""

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.masking.plan import SumPlan
from fedauc.masking.quantization import Vectors
from fedauc.masking.shares import ProductShares, ShareReducer, TermKind
from fedauc.masking.streams import KEY_BYTES, KeyPair, MaskStream, Ring, expand_product_noise


class MemberKey(msgspec.Struct, frozen=True, array_like=True, gc=False):
    member_index: int
    key_index: int  # Unique in the epoch, so that no two keys get the same noise.
    public_key: bytes
    term_kinds: tuple[TermKind, TermKind]


class MaskHolder:
    def __init__(self, secret: bytes, noise_seed: bytes) -> None:
        self._key_pair = KeyPair(secret)
        self._noise_seed = noise_seed
        self._keys: dict[int, MemberKey] = {}
        self._streams: dict[int, MaskStream] = {}
        self._version = 0
        self._reducer = ShareReducer(self)

    def open_round(self, version: int, vectors: Vectors) -> ProductShares:
        """Return the noisy products for each member's newest key."""
        self._version = version
        self._reducer.open_round(vectors)
        return self._compute_shares(list(self._keys.values()))

    def add_keys(self, keys: list[MemberKey]) -> ProductShares:
        for key in keys:
            try:
                mask_key = self._key_pair.derive_mask_key(key.public_key, key.member_index)
            except ValueError:
                mask_key = bytes(KEY_BYTES)  # The range check then judges the update.
            self._reducer.remove_member(key.member_index)
            self._keys[key.member_index] = key
            self._streams[key.member_index] = MaskStream(mask_key)
        return self._compute_shares(keys)

    def sum_masks(self, plan: SumPlan, levels: NDArray[np.uint8]) -> bytes:
        return self._reducer.sum_shares(self._keys, plan, levels)

    def get_gradient_share(self, member_index: int, class_index: int) -> Ring:
        stream = self._streams[member_index]
        return stream.expand_gradient_mask(
            self._version, class_index, self._reducer.parameter_count
        )

    def get_histogram_share(self, member_index: int, class_index: int) -> NDArray[np.uint8]:
        return self._streams[member_index].expand_histogram_mask(self._version, class_index)

    def _compute_shares(self, keys: list[MemberKey]) -> ProductShares:
        key_indexes = [key.key_index for key in keys]
        noise = expand_product_noise(
            self._noise_seed, self._version, key_indexes, self._reducer.vector_count
        )
        member_indexes = [key.member_index for key in keys]
        term_kinds = [key.term_kinds for key in keys]
        products = self._reducer.add_members(member_indexes, term_kinds)
        products += noise.astype(np.uint32)
        return ProductShares(member_indexes, key_indexes, products.tobytes())
