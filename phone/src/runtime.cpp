#include "runtime.h"

#include <onnxruntime_c_api.h>

#include <charconv>
#include <cstdlib>

#include "json.h"
#include "onnx_check.h"

namespace layerfold {
namespace {

constexpr uint32_t OLDEST_API = 20;
constexpr size_t MOST_ARENA_BYTES = 1 << 30;

const OrtApi& api_of(const OrtApiBase* base) {
    require(base, LF_BAD_ARGUMENT, "the library was given no runtime");
    // Official builds report to their maker unless they find this as they start.
    if (const char* set = getenv("ORT_DISABLE_TELEMETRY"); !set || std::string(set) != "1")
        setenv("ORT_DISABLE_TELEMETRY", "1", 1);
    const OrtApi* api = base->GetApi(OLDEST_API);
    require(api, LF_RUNTIME,
            std::string("ONNX Runtime must be 1.20 or later, and is ") + base->GetVersionString());
    return *api;
}

}  // namespace

void Runtime::check(OrtStatus* status, lf_status kind) const {
    Owned<OrtStatus> owned(status, api_.ReleaseStatus);
    if (status)
        throw Failure(kind, "ONNX Runtime: " + std::string(api_.GetErrorMessage(status)).substr(0, 500));
}

Runtime::Runtime(const OrtApiBase* base)
    : api_(api_of(base)),
      environment_(made(api_.ReleaseEnv, api_.CreateEnv, ORT_LOGGING_LEVEL_FATAL, "layerfold")),
      memory_(made(api_.ReleaseMemoryInfo, api_.CreateCpuMemoryInfo, OrtArenaAllocator, OrtMemTypeDefault)) {
    check(api_.DisableTelemetryEvents(environment_.get()));
    // One arena for all graphs. If the app has registered its own, this fails, and that one serves.
    auto arena = made(api_.ReleaseArenaCfg, api_.CreateArenaCfg, MOST_ARENA_BYTES, -1, -1, -1);
    api_.ReleaseStatus(api_.CreateAndRegisterAllocator(environment_.get(), memory_.get(), arena.get()));
}

Owned<OrtSessionOptions> Runtime::options() const {
    auto options = made(api_.ReleaseSessionOptions, api_.CreateSessionOptions);
    check(api_.SetIntraOpNumThreads(options.get(), 1));
    check(api_.DisableMemPattern(options.get()));
    // Folding would compute outside the arena, and the export has done it. Before 1.22, that fusion gives all
    // the nodes that it makes of nameless ones the same name, and then refuses them.
    check(api_.AddSessionConfigEntry(options.get(), "optimization.disable_specified_optimizers",
                                     "ConstantFolding;GatherSliceToSplitFusion"));
    check(api_.AddSessionConfigEntry(options.get(), "session.load_model_format", "ONNX"));
    return options;
}

Session::Session(const Runtime& runtime, const std::string& model)
    : runtime_(runtime), session_(nullptr, runtime.api_.ReleaseSession) {
    check_onnx(model);
    const OrtApi& api = runtime.api_;
    auto options = runtime.options();
    runtime.check(api.AddSessionConfigEntry(options.get(), "session.use_env_allocators", "1"));
    OrtSession* session = nullptr;
    runtime.check(api.CreateSessionFromArray(runtime.environment_.get(), model.data(), model.size(),
                                             options.get(), &session),
                  LF_UNUSABLE);
    session_.reset(session);
    inputs_ = ports(true), outputs_ = ports(false);
}

std::vector<Session::Port> Session::ports(bool are_inputs) const {
    const OrtApi& api = runtime_.api_;
    auto check = [&](OrtStatus* status) { runtime_.check(status, LF_UNUSABLE); };
    auto allow = [](bool holds) {
        require(holds, LF_UNUSABLE, "a graph in the kit has an input or output of a wrong kind");
    };
    OrtAllocator* allocator;
    size_t count;
    check(api.GetAllocatorWithDefaultOptions(&allocator));
    check((are_inputs ? api.SessionGetInputCount : api.SessionGetOutputCount)(session_.get(), &count));
    std::vector<Port> found(count);
    for (size_t i = 0; i < count; i++) {
        Port& port = found[i];
        char* name;
        check((are_inputs ? api.SessionGetInputName : api.SessionGetOutputName)(session_.get(), i, allocator,
                                                                                &name));
        port.name = name;
        allocator->Free(allocator, name);
        allow(port.name.size() > 1);
        port.letter = port.name[0], port.number = SIZE_MAX;
        std::from_chars(port.name.data() + 1, port.name.data() + port.name.size(), port.number);
        allow(port.name == port.letter + std::to_string(port.number));

        auto type = runtime_.made(api.ReleaseTypeInfo,
                                  are_inputs ? api.SessionGetInputTypeInfo : api.SessionGetOutputTypeInfo,
                                  session_.get(), i);
        const OrtTensorTypeAndShapeInfo* tensor = nullptr;
        ONNXTensorElementDataType element;
        size_t dimensions;
        check(api.CastTypeInfoToTensorInfo(type.get(), &tensor));
        allow(tensor);
        check(api.GetTensorElementType(tensor, &element));
        check(api.GetDimensionsCount(tensor, &dimensions));
        port.shape.resize(dimensions);
        if (dimensions) check(api.GetDimensions(tensor, port.shape.data(), dimensions));
        port.is_tokens = element == ONNX_TENSOR_ELEMENT_DATA_TYPE_INT64, port.size = 1;
        allow(port.is_tokens || element == ONNX_TENSOR_ELEMENT_DATA_TYPE_FLOAT);
        for (int64_t size : port.shape) {
            allow(size > 0 && uint64_t(size) <= MOST_VALUES / port.size);
            port.size *= size;
        }
    }
    return found;
}

void Session::run(const std::vector<void*>& buffers) const {
    const OrtApi& api = runtime_.api_;
    std::vector<Owned<OrtValue>> owned;
    std::vector<OrtValue*> values;
    std::vector<const char*> names;
    for (const auto* side : {&inputs_, &outputs_}) {
        for (const Port& port : *side) {
            auto type =
                port.is_tokens ? ONNX_TENSOR_ELEMENT_DATA_TYPE_INT64 : ONNX_TENSOR_ELEMENT_DATA_TYPE_FLOAT;
            owned.push_back(runtime_.made(api.ReleaseValue, api.CreateTensorWithDataAsOrtValue,
                                          runtime_.memory_.get(), buffers.at(names.size()),
                                          port.size * (port.is_tokens ? 8 : 4), port.shape.data(),
                                          port.shape.size(), type));
            values.push_back(owned.back().get()), names.push_back(port.name.c_str());
        }
    }
    size_t count = inputs_.size();
    runtime_.check(api.Run(session_.get(), nullptr, names.data(), values.data(), count, names.data() + count,
                           outputs_.size(), values.data() + count));
}

}  // namespace layerfold
