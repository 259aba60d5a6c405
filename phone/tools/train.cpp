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
using Tokens = std::vector<int32_t>;

lf_trainer* trainer;

std::vector<lf_batch> batches_of(const Json& batches, std::list<Tokens>& storage) {
    std::vector<lf_batch> made;
    for (const Json& batch : batches) {
        Tokens& tokens = storage.emplace_back();
        for (const Json& sequence : batch) tokens.insert(tokens.end(), sequence.begin(), sequence.end());
        made.push_back({tokens.data(), batch.size(), batch.empty() ? 0 : tokens.size() / batch.size()});
    }
    return made;
}

double counted(const char* path, const std::string& name) {
    std::ifstream file(path);
    for (std::string line; getline(file, line);)
        if (line.rfind(name, 0) == 0) return std::stod(line.substr(name.size()));
    return 0;
}

lf_status run(const Json& given) {
    std::list<Tokens> storage;
    const std::string folder = given.at("folder"), kit = given.at("kit"), invitation = given.at("invitation"),
                      body = given.at("body_path");
    const auto batches = batches_of(given.at("batches"), storage),
               held_out = batches_of(given.at("held_out"), storage);
    const Tokens unknown = given.at("gaps").at("unknown"), spaces = given.at("gaps").at("spaces");
    const std::vector<double> luck = given.at("luck");
    lf_task task{};
    task.folder = folder.c_str(), task.kit = kit.c_str(), task.invitation = invitation.c_str(),
    task.body_path = body.c_str();
    task.budget = given.at("budget"), task.reach = given.at("reach"),
    task.spare_memory_bytes = given.at("spare_memory_bytes");
    task.batches = batches.data(), task.batch_count = batches.size();
    task.held_out = held_out.data(), task.held_out_count = held_out.size();
    task.gaps = {unknown.data(), unknown.size(), spaces.data(), spaces.size(),
                 given.at("gaps").at("dropped_per_token")};
    task.luck = luck.empty() ? nullptr : luck.data(), task.luck_count = luck.size();
    return lf_train(trainer, &task);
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
    lf_status status = run(Json::parse(std::ifstream(arguments[2])));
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
