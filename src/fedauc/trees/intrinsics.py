"""Vector operations on bitsets of 512 nodes or rows, which Numba does not generate from loops.

They emit LLVM's portable vector types, so each processor uses its widest instructions. All arrays
must be C-contiguous, and no index is checked.
"""

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

WORD_COUNT = 8  # Per block.
BLOCK_SIZE = 64 * WORD_COUNT
_INDEX, _BYTE, _LANE = ir.IntType(64), ir.IntType(8), ir.IntType(32)
_WORDS, _BYTES = ir.VectorType(_INDEX, WORD_COUNT), ir.VectorType(_BYTE, 64)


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


def _create_vector(builder, scalar, lane_count):
    undefined = ir.Constant(ir.VectorType(scalar.type, lane_count), ir.Undefined)
    lanes = ir.Constant(ir.VectorType(_LANE, lane_count), None)
    return builder.shuffle_vector(
        builder.insert_element(undefined, scalar, _LANE(0)), undefined, lanes
    )


def _iterate_vectors(builder, bitsets, index, values, block):
    """Yield a pointer to each 64 bytes of a block of `values`, and their flags in a bitset."""
    scalar_type = values.data.type.pointee
    lane_count = 8 if scalar_type == ir.DoubleType() else 16
    vector_type, count = ir.VectorType(scalar_type, lane_count), _INDEX(BLOCK_SIZE // lane_count)
    for offset in map(_INDEX, range(count.constant)):
        flag_index, vector_index = (
            builder.add(builder.mul(i, count), offset) for i in (index, block)
        )
        flags = builder.load(_locate_vector(builder, bitsets, ir.IntType(lane_count), flag_index))
        flags = builder.bitcast(flags, ir.VectorType(ir.IntType(1), lane_count))
        yield _locate_vector(builder, values, vector_type, vector_index), flags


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
def transpose_tile(typing_context, output, position, bins, rows, first, column):
    """Set `output.flat[position + BLOCK_SIZE * j + i]` to `bins[rows[first + i], column + j]`,
    for `i` and `j` below 8.
    """

    def generate_code(context, builder, signature, arguments):
        output, position, bins, rows, first, column = _get_arrays(
            context, builder, signature, arguments
        )

        def locate_word(array, offset):
            return builder.bitcast(builder.gep(array.data, [offset]), _INDEX.as_pointer())

        tile = ir.Constant(_WORDS, ir.Undefined)
        for lane in map(_INDEX, range(8)):
            row = builder.load(builder.gep(rows.data, [builder.add(first, lane)]))
            offset = builder.add(builder.mul(row, builder.extract_value(bins.shape, 1)), column)
            tile = builder.insert_element(
                tile, builder.load(locate_word(bins, offset), align=1), lane
            )
        order = ir.Constant(ir.VectorType(_LANE, 64), [i % 8 * 8 + i // 8 for i in range(64)])
        tile = builder.bitcast(tile, _BYTES)
        tile = builder.bitcast(builder.shuffle_vector(tile, tile, order), _WORDS)
        for lane in range(8):
            pointer = locate_word(output, builder.add(position, _INDEX(BLOCK_SIZE * lane)))
            builder.store(builder.extract_element(tile, _INDEX(lane)), pointer, align=1)

    return types.void(output, types.int64, bins, rows, types.int64, types.int64), generate_code


@intrinsic
def compare_bytes(typing_context, bitsets, index, sources, source, low, flag, span):
    """Set `bitsets[index]` to `(sources[source] - low) & flag <= span`."""

    def generate_code(context, builder, signature, arguments):
        bitsets, index, sources, source, *operands = _get_arrays(
            context, builder, signature, arguments
        )
        low, flag, span = (_create_vector(builder, operand, 64) for operand in operands)
        for word in map(_INDEX, range(WORD_COUNT)):
            output, start = (
                builder.add(builder.mul(i, _INDEX(WORD_COUNT)), word) for i in (index, source)
            )
            values = builder.load(_locate_vector(builder, sources, _BYTES, start), align=1)
            flags = builder.icmp_unsigned("<=", builder.and_(builder.sub(values, low), flag), span)
            builder.store(builder.bitcast(flags, _INDEX), builder.gep(bitsets.data, [output]))

    return types.void(bitsets, types.int64, sources, types.int64, *[types.uint8] * 3), generate_code


@intrinsic
def intersect_bitsets(typing_context, output, index, bitsets, first, second_bitsets, second):
    """Set `output[index]` to `bitsets[first] & second_bitsets[second]`."""

    def generate_code(context, builder, signature, arguments):
        arrays = _get_arrays(context, builder, signature, arguments)
        pairs = zip(arrays[::2], arrays[1::2], strict=True)
        output, *inputs = (_locate_vector(builder, array, _WORDS, i) for array, i in pairs)
        builder.store(
            builder.and_(*(builder.load(item, align=8) for item in inputs)), output, align=8
        )

    index = types.int64
    return types.void(output, index, bitsets, index, second_bitsets, index), generate_code


@intrinsic
def sum_matched_values(typing_context, bitsets, index, values, block):
    """Return the sum of the floats in a block of `values` whose bits `bitsets[index]` has."""

    def generate_code(context, builder, signature, arguments):
        vectors = [*_iterate_vectors(builder, *_get_arrays(context, builder, signature, arguments))]
        vector_type = vectors[0][0].type.pointee
        totals = [vector_type(None)] * 4  # Independent sums hide the additions' latency.
        for pointer, flags in vectors:
            vector, total = builder.load(pointer, align=4), totals.pop(0)
            totals.append(builder.select(flags, builder.fadd(total, vector), total))
        vector = builder.fadd(builder.fadd(*totals[:2]), builder.fadd(*totals[2:]))
        while (count := vector.type.count // 2) > 0:
            lanes = (ir.VectorType(_LANE, count)([*range(i, i + count)]) for i in (0, count))
            vector = builder.fadd(*(builder.shuffle_vector(vector, vector, half) for half in lanes))
        return builder.extract_element(vector, _LANE(0))

    return values.dtype(bitsets, types.int64, values, types.int64), generate_code


@intrinsic
def add_matched_terms(typing_context, bitsets, terms, sums, block):
    """Add each of `terms` to the floats in a block of `sums` whose bits its bitset has."""

    def generate_code(context, builder, signature, arguments):
        bitsets, terms, sums, block = _get_arrays(context, builder, signature, arguments)
        # The loop keeps half of the float32 sums, or a quarter of the float64 sums, in registers.
        pointers = [item for item, _ in _iterate_vectors(builder, bitsets, block, sums, block)]
        for start in range(0, len(pointers), 16):
            part = slice(start, start + 16)
            totals = [
                cgutils.alloca_once_value(builder, builder.load(p, align=4)) for p in pointers[part]
            ]
            with cgutils.for_range(builder, terms.nitems) as loop:
                term = builder.load(builder.gep(terms.data, [loop.index]))
                vector = _create_vector(builder, term, pointers[0].type.pointee.count)
                vectors = [*_iterate_vectors(builder, bitsets, loop.index, sums, block)]
                for total, (_, flags) in zip(totals, vectors[part], strict=True):
                    old = builder.load(total)
                    builder.store(builder.select(flags, builder.fadd(old, vector), old), total)
            for total, pointer in zip(totals, pointers[part], strict=True):
                builder.store(builder.load(total), pointer, align=4)

    return types.void(bitsets, terms, sums, types.int64), generate_code
