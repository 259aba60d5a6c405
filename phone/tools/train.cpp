// layerfold-train RUNTIME TASK: one call of lf_train, for tests and benchmarks.
//
// RUNTIME is the path of libonnxruntime. TASK is a JSON file with the fields of lf_task, where a batch is a
// list of sequences. It prints the status, the message and what Linux counted. SIGTERM cancels it.
#include <dlfcn.h>
#include <layerfold/trainer.h>

#include <chrono>
#include <csignal>
#include <fstream>
#include <iostream>
#include <list>
#include <nlohmann/json.hpp>

namespace {

using Json = nlohmann::json;

lf_trainer* trainer;

/// What a task points to.
template <class T>
const T* kept(T value) {
    static std::list<T> values;
    return &values.emplace_back(std::move(value));
}

template <class T>
const T* array_of(const Json& list) {
    return list.empty() ? nullptr : kept<std::vector<T>>(list)->data();
}

const char* string_of(const Json& text) { return kept<std::string>(text)->c_str(); }

const lf_batch* batches_of(const Json& batches) {
    std::vector<lf_batch> made;
    for (const Json& batch : batches) {
        Json tokens = Json::array();
        for (const Json& sequence : batch) tokens.insert(tokens.end(), sequence.begin(), sequence.end());
        made.push_back({array_of<int32_t>(tokens), batch.size(),
                        batch.empty() ? 0 : tokens.size() / batch.size(), nullptr});
    }
    return kept(made)->data();
}

const lf_text* texts_of(const Json& texts) {
    std::vector<lf_text> made;
    for (const Json& text : texts)
        made.push_back({string_of(text.at("name")), array_of<int32_t>(text.at("tokens")),
                        text.at("tokens").size(), array_of<uint8_t>(text.at("word_lengths"))});
    return kept(made)->data();
}

lf_task task_of(const Json& given) {
    const Json &vocabulary = given.at("vocabulary"), &kinds = vocabulary.at("kinds"),
               &start = vocabulary.at("start");
    lf_task task{};
    task.folder = string_of(given.at("folder")), task.kit = string_of(given.at("kit"));
    task.invitation = string_of(given.at("invitation")), task.body_path = string_of(given.at("body_path"));
    task.budget = given.at("budget"), task.reach = given.at("reach");
    task.vocabulary = {array_of<uint8_t>(kinds), kinds.size(), vocabulary.at("dropped_per_token"),
                       array_of<int32_t>(start), start.size()};
    task.texts = texts_of(given.at("texts")), task.text_count = given.at("texts").size();
    task.batches = batches_of(given.at("batches")), task.batch_count = given.at("batches").size();
    task.held_out = batches_of(given.at("held_out")), task.held_out_count = given.at("held_out").size();
    task.spare_memory_bytes = given.at("spare_memory_bytes");
    task.luck = array_of<double>(given.at("luck")), task.luck_count = given.at("luck").size();
    return task;
}

double counted(const char* path, const std::string& name) {
    std::ifstream file(path);
    for (std::string line; getline(file, line);)
        if (line.rfind(name, 0) == 0) return std::stod(line.substr(name.size()));
    return 0;
}

}  // namespace

int main(int count, char** arguments) try {
    if (count != 3) throw std::runtime_error("usage: layerfold-train RUNTIME TASK");
    auto start = std::chrono::steady_clock::now();
    setenv("ORT_DISABLE_TELEMETRY", "1", 1);
    void* library = dlopen(arguments[1], RTLD_NOW);
    void* entry = library ? dlsym(library, "OrtGetApiBase") : nullptr;
    if (!entry) throw std::runtime_error(dlerror());
    trainer = lf_trainer_new(reinterpret_cast<const OrtApiBase* (*)()>(entry)());
    std::signal(SIGTERM, [](int) { lf_trainer_cancel(trainer); });
    std::signal(SIGXFSZ, SIG_IGN);
    lf_task task = task_of(Json::parse(std::ifstream(arguments[2])));
    lf_status status = lf_train(trainer, &task);
    std::cout << Json{{"status", status},
                      {"message", lf_trainer_message(trainer)},
                      {"seconds",
                       std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count()},
                      {"peak_bytes", 1024 * counted("/proc/self/status", "VmHWM:")},
                      {"read_bytes", counted("/proc/self/io", "rchar:")},
                      {"written_bytes", counted("/proc/self/io", "wchar:")}}
              << std::endl;
    std::signal(SIGTERM, SIG_IGN);
    lf_trainer_free(trainer);
    return 0;
} catch (const std::exception& failure) {
    std::cerr << failure.what() << std::endl;
    return 2;
}
