#include "blake3.h"

#include "floats.h"

namespace layerfold {
namespace {

using Chain = std::array<uint32_t, 8>;
constexpr size_t BLOCK_BYTES = 64, CHUNK_BYTES = 1024, LANES = 16;
constexpr uint32_t CHUNK_START = 1, CHUNK_END = 2, PARENT = 4, ROOT = 8, KEYED = 16, CONTEXT = 32,
                   MATERIAL = 64;
constexpr Chain START = {0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a,
                         0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19};
typedef uint32_t Lanes __attribute__((vector_size(4 * LANES)));

template <class Word>
INLINE void half_mix(Word& a, Word& b, Word& c, Word& d, const Word& message, int first, int second) {
    a += b + message, d ^= a, d = d >> first | d << (32 - first);
    c += d, b ^= c, b = b >> second | b << (32 - second);
}

/// A word is one number, or one for each of several chunks.
template <class Word>
INLINE void compress(Word* chain, const Word* block, const Word* counter, uint32_t size_bytes, uint32_t flags,
                     Word* more = nullptr) {
    constexpr int SHUFFLE[16] = {2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8};
    Word v[16] = {}, m[16], next[16];
    for (int i = 0; i < 8; i++) v[i] = chain[i];
    for (int i = 0; i < 4; i++) v[8 + i] = Word{} + START[i];
    v[12] = counter[0], v[13] = counter[1], v[14] = Word{} + size_bytes, v[15] = Word{} + flags;
    for (int i = 0; i < 16; i++) m[i] = block[i];
#pragma GCC unroll 7
    for (int round = 0; round < 7; round++) {
#pragma GCC unroll 8
        for (int i = 0; i < 8; i++) {  // Four columns, and then four diagonals.
            int slant = i / 4;
            Word &a = v[i % 4], &b = v[4 + (i + slant) % 4], &c = v[8 + (i + 2 * slant) % 4],
                 &d = v[12 + (i + 3 * slant) % 4];
            half_mix(a, b, c, d, m[2 * i], 16, 12);
            half_mix(a, b, c, d, m[2 * i + 1], 8, 7);
        }
        for (int i = 0; i < 16; i++) next[i] = m[SHUFFLE[i]];
        for (int i = 0; i < 16; i++) m[i] = next[i];
    }
    for (int i = 0; more && i < 8; i++) more[i] = v[8 + i] ^ chain[i];
    for (int i = 0; i < 8; i++) chain[i] = v[i] ^ v[8 + i];
}

Chain of_block(Chain chain, const void* data, size_t size_bytes, uint64_t chunk, uint32_t flags) {
    uint32_t block[16] = {}, counter[2] = {uint32_t(chunk), uint32_t(chunk >> 32)};
    memcpy(block, data, size_bytes);
    compress(chain.data(), block, counter, size_bytes, flags);
    return chain;
}

Chain of_chunk(const uint8_t* data, size_t size_bytes, uint64_t chunk, uint32_t last_flags) {
    Chain chain = START;
    uint32_t flags = CHUNK_START;
    for (; size_bytes > BLOCK_BYTES; data += BLOCK_BYTES, size_bytes -= BLOCK_BYTES, flags = 0)
        chain = of_block(chain, data, BLOCK_BYTES, chunk, flags);
    return of_block(chain, data, size_bytes, chunk, flags | CHUNK_END | last_flags);
}

Chain of_pair(const Chain& left, const Chain& right, uint32_t flags) {
    Chain both[2] = {left, right};
    return of_block(START, both, BLOCK_BYTES, 0, PARENT | flags);
}

VECTORISED void of_many_chunks(Chain* chains, const uint8_t* data, uint64_t first) {
    Lanes chain[8], block[16], counter[2];
    for (size_t i = 0; i < 8; i++) chain[i] = Lanes{} + START[i];
    uint32_t halves[2][LANES];
    for (size_t lane = 0; lane < LANES; lane++)
        halves[0][lane] = first + lane, halves[1][lane] = (first + lane) >> 32;
    memcpy(counter, halves, sizeof counter);
    for (size_t at = 0; at < CHUNK_BYTES; at += BLOCK_BYTES) {
        for (size_t lane = 0; lane < LANES; lane += 4)
            for (size_t word = 0; word < 16; word += 4)
                transpose4(reinterpret_cast<char*>(block + word) + 4 * lane, LANES,
                           data + lane * CHUNK_BYTES + at + 4 * word, CHUNK_BYTES / 4);
        compress(chain, block, counter, BLOCK_BYTES,
                 (at ? 0 : CHUNK_START) | (at + BLOCK_BYTES < CHUNK_BYTES ? 0 : CHUNK_END));
    }
    for (size_t lane = 0; lane < LANES; lane++)
        for (size_t i = 0; i < 8; i++) chains[lane][i] = chain[i][lane];
}

std::string extended(const void* key, const std::string& input, uint32_t mode, size_t size_bytes) {
    uint32_t block[16] = {}, words[16];
    size_t count = input.copy(reinterpret_cast<char*>(block), BLOCK_BYTES);
    std::string output;
    for (uint32_t counter[2] = {}; output.size() < size_bytes; counter[0]++) {
        memcpy(words, key, sizeof(Chain));
        compress(words, block, counter, count, mode | CHUNK_START | CHUNK_END | ROOT, words + 8);
        output.append(reinterpret_cast<char*>(words), std::min(BLOCK_BYTES, size_bytes - output.size()));
    }
    return output;
}

}  // namespace

std::string blake3_keyed(const std::string& key, const std::string& input, size_t size_bytes) {
    return extended(key.data(), input, KEYED, size_bytes);
}

std::string blake3_derived(const std::string& context, const std::string& input, size_t size_bytes) {
    return extended(extended(START.data(), context, CONTEXT, sizeof(Chain)).data(), input, MATERIAL,
                    size_bytes);
}

void Blake3::push(Chain chain) {
    for (uint64_t count = ++chunks_; count % 2 == 0; count /= 2, subtrees_.pop_back())
        chain = of_pair(subtrees_.back(), chain, 0);
    subtrees_.push_back(chain);
}

void Blake3::add_chunks(const uint8_t* data, size_t size_bytes) {
    for (; size_bytes >= LANES * CHUNK_BYTES;
         data += LANES * CHUNK_BYTES, size_bytes -= LANES * CHUNK_BYTES) {
        Chain chains[LANES];
        of_many_chunks(chains, data, chunks_);
        for (const Chain& chain : chains) push(chain);
    }
    for (; size_bytes; data += CHUNK_BYTES, size_bytes -= CHUNK_BYTES)
        push(of_chunk(data, CHUNK_BYTES, chunks_, 0));
}

std::string Blake3::finish(const uint8_t* data, size_t size_bytes) {
    size_t whole = size_bytes ? (size_bytes - 1) / CHUNK_BYTES * CHUNK_BYTES : 0;
    add_chunks(data, whole);
    Chain chain = of_chunk(data + whole, size_bytes - whole, chunks_, subtrees_.empty() ? ROOT : 0);
    for (size_t i = subtrees_.size(); i--;) chain = of_pair(subtrees_[i], chain, i ? 0 : ROOT);
    std::string hex;
    for (uint32_t word : chain)
        for (int shift : {4, 0, 12, 8, 20, 16, 28, 24}) hex += "0123456789abcdef"[word >> shift & 15];
    return hex;
}

}  // namespace layerfold
