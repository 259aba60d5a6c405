// BLAKE3, which names every download.
#pragma once
#include <array>
#include <cstdint>
#include <string>
#include <vector>

namespace layerfold {

class Blake3 {
  public:
    /// Whole chunks of 1,024 bytes. At least one byte must follow them.
    void add_chunks(const uint8_t* data, size_t size_bytes);
    /// Takes the last bytes, and gives the hash in hex.
    std::string finish(const uint8_t* data, size_t size_bytes);

  private:
    using Chain = std::array<uint32_t, 8>;
    void push(Chain chain);

    std::vector<Chain> subtrees_;
    uint64_t chunks_ = 0;
};

/// Its other two modes, with any length of output. A context and an input have at most 64 bytes.
std::string blake3_keyed(const std::string& key, const std::string& input, size_t size_bytes);
std::string blake3_derived(const std::string& context, const std::string& input, size_t size_bytes);

}  // namespace layerfold
