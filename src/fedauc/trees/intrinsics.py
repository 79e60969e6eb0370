"""Vector operations on a block's bitset of nodes, which Numba does not generate from loops.

They emit LLVM's portable vector types, so each processor uses its widest instructions. All arrays
must be C-contiguous, and no index is checked.
"""

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

WORD_COUNT = 8  # Per block.
BLOCK_NODE_COUNT = 64 * WORD_COUNT
_INDEX, _BYTE = ir.IntType(64), ir.IntType(8)
_WORDS, _FLAGS = ir.VectorType(_INDEX, WORD_COUNT), ir.VectorType(ir.IntType(1), 8)
_DOUBLES = ir.VectorType(ir.DoubleType(), 8)
_ZEROS = ir.Constant(_DOUBLES, [0.0] * 8)


def _get_arrays(context, builder, signature, arguments):
    return [
        context.make_array(kind)(context, builder, value)
        if isinstance(kind, types.Array)
        else value
        for kind, value in zip(signature.args, arguments, strict=True)
    ]


def _load_index(builder, pointer, index):
    return builder.zext(builder.load(builder.gep(pointer, [index])), _INDEX)


def _locate_vector(builder, array, vector_type, index):
    return builder.gep(builder.bitcast(array.data, vector_type.as_pointer()), [index])


def _iterate_masks(builder, bitsets, block):
    """Yield the index of each vector of 8 nodes, and its flags."""
    first = builder.mul(block, _INDEX(BLOCK_NODE_COUNT // 8))
    for offset in range(BLOCK_NODE_COUNT // 8):
        index = builder.add(first, _INDEX(offset))
        byte = builder.load(_locate_vector(builder, bitsets, _BYTE, index))
        yield index, builder.bitcast(byte, _FLAGS)


@intrinsic
def match_block(typing_context, bitsets, block, bins, row, columns, indexes, words):
    """Set `bitsets[block]` to the AND of `words[indexes[block, i, bins[row, columns[i]]]]`."""

    def generate_code(context, builder, signature, arguments):
        bitsets, block, bins, row, columns, indexes, words = _get_arrays(
            context, builder, signature, arguments
        )
        row_bins = builder.gep(bins.data, [builder.mul(row, builder.extract_value(bins.shape, 1))])
        first = builder.mul(block, columns.nitems)
        result = cgutils.alloca_once_value(builder, ir.Constant(_WORDS, [-1] * WORD_COUNT))
        with cgutils.for_range(builder, columns.nitems) as loop:
            value = _load_index(builder, row_bins, _load_index(builder, columns.data, loop.index))
            start = builder.mul(builder.add(first, loop.index), _INDEX(256))
            index = _load_index(builder, indexes.data, builder.add(start, value))
            admitted = builder.load(_locate_vector(builder, words, _WORDS, index), align=8)
            builder.store(builder.and_(builder.load(result), admitted), result)
        builder.store(
            builder.load(result), _locate_vector(builder, bitsets, _WORDS, block), align=8
        )

    return types.void(
        bitsets, types.int64, bins, types.int64, columns, indexes, words
    ), generate_code


@intrinsic
def sum_matched_values(typing_context, bitsets, block, values):
    """Return the sum of the float64 `values` of the block's nodes whose bits are set."""

    def generate_code(context, builder, signature, arguments):
        bitsets, block, values = _get_arrays(context, builder, signature, arguments)
        totals = [_ZEROS] * 4  # Independent sums hide the additions' latency.
        for index, flags in _iterate_masks(builder, bitsets, block):
            vector = builder.load(_locate_vector(builder, values, _DOUBLES, index), align=8)
            total = totals.pop(0)
            totals.append(builder.select(flags, builder.fadd(total, vector), total))
        vector = builder.fadd(builder.fadd(*totals[:2]), builder.fadd(*totals[2:]))
        terms = [builder.extract_element(vector, _INDEX(lane)) for lane in range(8)]
        while len(terms) > 1:
            terms = [*terms[2:], builder.fadd(*terms[:2])]
        return terms[0]

    return types.float64(bitsets, types.int64, values), generate_code


@intrinsic
def add_to_matched_sums(typing_context, bitsets, block, sums, term):
    """Add `term` to the float64 `sums` of the block's nodes whose bits are set."""

    def generate_code(context, builder, signature, arguments):
        bitsets, block, sums, term = _get_arrays(context, builder, signature, arguments)
        terms = _ZEROS
        for lane in range(8):
            terms = builder.insert_element(terms, term, _INDEX(lane))
        for index, flags in _iterate_masks(builder, bitsets, block):
            pointer = _locate_vector(builder, sums, _DOUBLES, index)
            old = builder.load(pointer, align=8)
            builder.store(builder.fadd(old, builder.select(flags, terms, _ZEROS)), pointer, align=8)

    return types.void(bitsets, types.int64, sums, types.float64), generate_code
