// A release's runnable model: its graph, and what its metadata says. README.md defines the file.
#pragma once
#include "runtime.h"
#include "tokenizer.h"

namespace layerfold {

class Runnable {
  public:
    /// Row N of `mask` is for token N. It has a value for each row of `cache`, and then for each token.
    struct Step {
        std::vector<int64_t> tokens, positions, wanted;
        std::vector<float> mask;
    };
    static constexpr float HIDDEN = -1e30f;

    Runnable(const OrtApiBase*, const std::string& path);

    /// Adds a row to `cache` for each token, and gives a row of the next token's chances for each wanted one.
    std::vector<float> run(Step& step, std::vector<float>& cache) const;

    std::optional<Tokenizer> tokenizer;
    size_t window, words, cache_width;

  private:
    void read_notes(const std::string& path);

    Runtime runtime_;
    Owned<OrtSession> session_;
};

}  // namespace layerfold
