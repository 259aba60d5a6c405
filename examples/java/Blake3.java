import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;

/** BLAKE3-256 of bytes in memory. Short rather than fast: an app would use a library. */
final class Blake3 {
    private static final int[] IV = {
        0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19
    };
    private static final int[] SHUFFLE = {2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8};
    private static final int BLOCK_BYTES = 64, CHUNK_BYTES = 1024;
    private static final int CHUNK_START = 1, CHUNK_END = 2, PARENT = 4, ROOT = 8;

    static String hex(byte[] data) {
        ByteBuffer hash = ByteBuffer.allocate(32).order(ByteOrder.LITTLE_ENDIAN);
        hash.asIntBuffer().put(subtree(data, 0, data.length, ROOT));
        return HexFormat.of().formatHex(hash.array());
    }

    private static int[] subtree(byte[] data, int from, int to, int rootFlag) {
        if (to - from <= CHUNK_BYTES) return chunk(data, from, to, rootFlag);
        int middle = from + Integer.highestOneBit(to - from - 1);
        int[] children = Arrays.copyOf(subtree(data, from, middle, 0), 16);
        System.arraycopy(subtree(data, middle, to, 0), 0, children, 8, 8);
        return compress(IV, children, 0, BLOCK_BYTES, PARENT | rootFlag);
    }

    private static int[] chunk(byte[] data, int from, int to, int rootFlag) {
        int[] chain = IV;
        for (int at = from; at == from || at < to; at += BLOCK_BYTES) {
            int size = Math.min(BLOCK_BYTES, to - at);
            int[] words = new int[16];
            for (int i = 0; i < size; i++) words[i / 4] |= (data[at + i] & 0xFF) << (8 * (i % 4));
            int flags = (at == from ? CHUNK_START : 0) | (at + size == to ? CHUNK_END | rootFlag : 0);
            chain = compress(chain, words, from / CHUNK_BYTES, size, flags);
        }
        return chain;
    }

    private static int[] compress(int[] chain, int[] words, int chunkIndex, int size, int flags) {
        int[] v = Arrays.copyOf(chain, 16);
        System.arraycopy(new int[] {IV[0], IV[1], IV[2], IV[3], chunkIndex, 0, size, flags}, 0, v, 8, 8);
        for (int round = 0; round < 7; round++) {
            for (int i = 0; i < 4; i++) mix(v, i, 4 + i, 8 + i, 12 + i, words[2 * i], words[2 * i + 1]);
            for (int i = 0; i < 4; i++) {
                mix(v, i, 4 + (i + 1) % 4, 8 + (i + 2) % 4, 12 + (i + 3) % 4, words[8 + 2 * i], words[9 + 2 * i]);
            }
            int[] before = words;
            words = new int[16];
            for (int i = 0; i < 16; i++) words[i] = before[SHUFFLE[i]];
        }
        for (int i = 0; i < 8; i++) v[i] ^= v[i + 8];
        return Arrays.copyOf(v, 8);
    }

    private static void mix(int[] v, int a, int b, int c, int d, int x, int y) {
        v[d] = Integer.rotateRight(v[d] ^ (v[a] += v[b] + x), 16);
        v[b] = Integer.rotateRight(v[b] ^ (v[c] += v[d]), 12);
        v[d] = Integer.rotateRight(v[d] ^ (v[a] += v[b] + y), 8);
        v[b] = Integer.rotateRight(v[b] ^ (v[c] += v[d]), 7);
    }
}
