import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Float32 safetensors files: a little-endian 64-bit length, a JSON header of that length, then the values. */
final class Safetensors {
    record Tensor(String name, Json shape, float[] values) {}

    static List<Tensor> read(byte[] file, List<Json> wanted) {
        int dataStart = 8 + Math.toIntExact(ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getLong());
        Json header = Json.parse(Arrays.copyOfRange(file, 8, dataStart));
        return wanted.stream().map(spec -> {
            String name = spec.get("name").text();
            List<Json> offsets = header.get(name).get("data_offsets").items();
            int start = offsets.get(0).integer(), size = offsets.get(1).integer() - start;
            float[] values = new float[size / Float.BYTES];
            ByteBuffer.wrap(file, dataStart + start, size).order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer().get(values);
            return new Tensor(name, spec.get("shape"), values);
        }).toList();
    }

    static byte[] write(List<Tensor> tensors, Map<String, String> metadata) {
        Map<String, Object> fields = new LinkedHashMap<>(Map.of("__metadata__", metadata));
        int size = 0;
        for (Tensor tensor : tensors) {
            List<Integer> offsets = List.of(size, size += tensor.values().length * Float.BYTES);
            fields.put(tensor.name(), Map.of("dtype", "F32", "shape", tensor.shape(), "data_offsets", offsets));
        }
        byte[] header = new Json(fields).bytes();
        ByteBuffer file = ByteBuffer.allocate(8 + header.length + size).order(ByteOrder.LITTLE_ENDIAN);
        var values = file.putLong(header.length).put(header).asFloatBuffer();
        for (Tensor tensor : tensors) values.put(tensor.values());
        return file.array();
    }
}
