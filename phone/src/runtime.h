// The few calls of ONNX Runtime that graphs need. They run on the calling thread, in the caller's
// buffers.
#pragma once
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "layerfold/trainer.h"

struct OrtApi;
struct OrtEnv;
struct OrtMemoryInfo;
struct OrtSession;
struct OrtSessionOptions;
struct OrtStatus;

namespace layerfold {

template <class T>
using Owned = std::unique_ptr<T, void (*)(T*)>;

class Runtime {
  public:
    explicit Runtime(const OrtApiBase*);

  private:
    friend class Runnable;
    friend class Session;
    void check(OrtStatus*, lf_status = LF_RUNTIME) const;
    /// Calls a function of the runtime that gives its result through its last argument.
    template <class T, class Make, class... Arguments>
    Owned<T> made(void (*release)(T*), Make make, Arguments... arguments) const {
        T* result = nullptr;
        check(make(arguments..., &result));
        return {result, release};
    }
    /// What every session has.
    Owned<OrtSessionOptions> options() const;

    const OrtApi& api_;
    Owned<OrtEnv> environment_;
    Owned<OrtMemoryInfo> memory_;
};

class Session {
  public:
    /// An input or output, whose name is a letter and a number.
    struct Port {
        std::string name;
        char letter;
        size_t number, size;
        bool is_tokens;
        std::vector<int64_t> shape;
    };

    Session(const Runtime&, const std::string& model);

    const std::vector<Port>& inputs() const { return inputs_; }
    const std::vector<Port>& outputs() const { return outputs_; }
    /// Takes a buffer of the right size for each input, and then for each output.
    void run(const std::vector<void*>& buffers) const;

  private:
    std::vector<Port> ports(bool are_inputs) const;

    const Runtime& runtime_;
    Owned<OrtSession> session_;
    std::vector<Port> inputs_, outputs_;
};

}  // namespace layerfold
