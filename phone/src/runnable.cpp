#include "runnable.h"

#include <onnxruntime_c_api.h>

#include "crypto.h"
#include "file.h"
#include "json.h"
#include "onnx_check.h"

namespace layerfold {
namespace {

constexpr size_t LEAST_WINDOW = 16, MOST_WINDOW = 1024, MOST_WORDS = 1 << 22, MOST_CACHE_WIDTH = 1 << 20;
constexpr uint64_t MOST_FILE_BYTES = INT32_MAX;

/// A file that a release brought has its hash in its name. One that came with the app need not.
std::shared_ptr<File> opened(const std::string& path) {
    size_t start = path.rfind('/') + 1;
    if (is_hashed_name(path.substr(start)))
        return File::verified(start ? path.substr(0, start) : ".", path.substr(start), {});
    auto file = File::if_there(path);
    require(bool(file), LF_DAMAGED, "there is no file " + path);
    return file;
}

}  // namespace

Runnable::Runnable(const OrtApiBase* base, const std::string& path)
    : runtime_(base), session_(nullptr, runtime_.api_.ReleaseSession) {
    read_notes(path);
    auto options = runtime_.options();
    // The runtime repacks each matrix, and its arena would keep the room of the first copy.
    runtime_.check(
        runtime_.api_.AddSessionConfigEntry(options.get(), "session.use_device_allocator_for_initializers", "1"));
    OrtSession* session = nullptr;
    runtime_.check(
        runtime_.api_.CreateSession(runtime_.environment_.get(), path.c_str(), options.get(), &session),
        LF_UNUSABLE);
    session_.reset(session);
}

void Runnable::read_notes(const std::string& path) {
    auto file = opened(path);
    require(file->size_bytes() <= MOST_FILE_BYTES, LF_UNUSABLE, "the file is too large to be ONNX");
    std::string bytes(file->size_bytes(), 0);
    file->read(bytes.data(), bytes.size(), 0);
    OnnxNotes notes = check_onnx(bytes);
    require(notes.count("layerfold"), LF_UNUSABLE, "the file is not a runnable model of Layerfold's");
    tokenizer.emplace(notes["layerfold.rules"], from_hex(notes["layerfold.pieces"]));
    read_json(notes["layerfold"], "the runnable model", LF_UNUSABLE, [&](const Json& json) {
        expect(json.at("format") == 1, "its format is not 1, so the app may need an update");
        window = whole(json.at("window"), LEAST_WINDOW, MOST_WINDOW);
        words = whole(json.at("words"), 1, MOST_WORDS);
        cache_width = whole(json.at("cache_width"), 1, MOST_CACHE_WIDTH);
        expect(tokenizer->start.size() <= window / 4 && (tokenizer->end || !tokenizer->start.empty()),
               "it has no token to begin a text with, or too many");
    });
}

std::vector<float> Runnable::run(Step& step, std::vector<float>& cache) const {
    const OrtApi& api = runtime_.api_;
    int64_t count = step.tokens.size(), wanted = step.wanted.size(), width = cache_width;
    int64_t cached = cache.size() / cache_width;
    std::vector<float> chances(wanted * words), added(count * width);
    std::vector<Owned<OrtValue>> owned;
    auto value = [&](auto& values, std::initializer_list<int64_t> shape) {
        auto type = sizeof values[0] == 8 ? ONNX_TENSOR_ELEMENT_DATA_TYPE_INT64 : ONNX_TENSOR_ELEMENT_DATA_TYPE_FLOAT;
        owned.push_back(runtime_.made(api.ReleaseValue, api.CreateTensorWithDataAsOrtValue, runtime_.memory_.get(),
                                      values.data(), values.size() * sizeof values[0], shape.begin(), shape.size(),
                                      type));
        return owned.back().get();
    };
    const char *input_names[] = {"tokens", "positions", "mask", "cache", "wanted"},
               *output_names[] = {"chances", "new_cache"};
    OrtValue *inputs[] = {value(step.tokens, {count}), value(step.positions, {count}),
                          value(step.mask, {count, cached + count}), value(cache, {cached, width}),
                          value(step.wanted, {wanted})},
             *outputs[] = {value(chances, {wanted, int64_t(words)}), value(added, {count, width})};
    runtime_.check(api.Run(session_.get(), nullptr, input_names, inputs, std::size(inputs), output_names,
                           std::size(outputs), outputs));
    cache.insert(cache.end(), added.begin(), added.end());
    return chances;
}

}  // namespace layerfold
