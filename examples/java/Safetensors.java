import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Safetensors files: a little-endian 64-bit length, a JSON header of that length, then the values. */
final class Safetensors {
    enum Wire { FLOAT32, INT4, FACTORED }

    record Tensor(String name, Json shape, float[] values) {
        /** Vectors and small matrices are few of the bytes, so they go as they are. */
        boolean isWorthPacking() {
            return values.length >= 1024 && shape.items().stream().allMatch(size -> size.integer() < values.length);
        }

        int columns() { return shape.items().get(shape.items().size() - 1).integer(); }

        /** With few rows, the factors would be too many of the bytes. */
        Wire sentAs(Wire wanted) {
            if (!isWorthPacking()) return Wire.FLOAT32;
            return wanted == Wire.FACTORED && values.length / columns() < 64 ? Wire.INT4 : wanted;
        }
    }

    /** Reads any of a layer's files. `wanted` is the layer's tensors in the layout. */
    static List<Tensor> read(byte[] file, List<Json> wanted) {
        int dataStart = 8 + Math.toIntExact(ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getLong());
        Json header = Json.parse(Arrays.copyOfRange(file, 8, dataStart));
        return wanted.stream().map(spec -> {
            Json entry = header.get(spec.get("name").text());
            int at = dataStart + entry.get("data_offsets").items().get(0).integer();
            int count = spec.get("shape").items().stream().mapToInt(Json::integer).reduce(1, Math::multiplyExact);
            float[] values = new float[count];
            switch (entry.get("dtype").text()) {
                case "U8" -> Codes.decodeInt6(file, at, values);
                case "BF16" -> {
                    for (int i = 0; i < count; i++) values[i] = Codes.bfloat16(file, at + 2 * i);
                }
                default -> ByteBuffer.wrap(file).position(at).order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer().get(values);
            }
            return new Tensor(spec.get("name").text(), spec.get("shape"), values);
        }).toList();
    }

    /** In float32, or with the matrices packed. */
    static byte[] write(List<Tensor> tensors, Map<String, String> metadata, Wire wanted) {
        Map<String, Object> fields = new LinkedHashMap<>(Map.of("__metadata__", metadata));
        int size = 0;
        for (Tensor tensor : tensors) {
            Wire wire = tensor.sentAs(wanted);
            int count = tensor.values().length, groups = Codes.int4Groups(count);
            int bytes = wire == Wire.FLOAT32 ? count * Float.BYTES
                    : groups * Codes.INT4_BYTES + (wire == Wire.FACTORED ? 2 * tensor.columns() : 0);
            List<Integer> offsets = List.of(size, size += bytes);
            Object shape = switch (wire) {
                case FLOAT32 -> tensor.shape();
                case INT4 -> List.of(groups, Codes.INT4_BYTES);
                case FACTORED -> List.of(bytes);
            };
            fields.put(tensor.name(), Map.of("dtype", wire == Wire.FLOAT32 ? "F32" : "U8", "shape", shape, "data_offsets", offsets));
        }
        byte[] header = new Json(fields).bytes();
        ByteBuffer file = ByteBuffer.allocate(8 + header.length + size).order(ByteOrder.LITTLE_ENDIAN);
        file.putLong(header.length).put(header);
        for (Tensor tensor : tensors) {
            if (tensor.sentAs(wanted) == Wire.FACTORED) {
                Codes.encodeFactored(tensor.values(), tensor.columns(), file);
            } else if (tensor.sentAs(wanted) == Wire.INT4) {
                Codes.encodeInt4(tensor.values(), file);
            } else {
                file.asFloatBuffer().put(tensor.values());
                file.position(file.position() + tensor.values().length * Float.BYTES);
            }
        }
        return file.array();
    }
}
