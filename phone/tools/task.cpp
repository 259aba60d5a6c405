#include "task.h"

#include <dlfcn.h>

#include <chrono>
#include <fstream>
#include <iostream>
#include <list>

namespace {

const auto START = std::chrono::steady_clock::now();

/// What a task points to.
template <class T>
T* kept(T value) {
    static std::list<T> values;
    return &values.emplace_back(std::move(value));
}

template <class T>
const T* array_of(const Json& list) {
    return list.empty() ? nullptr : kept<std::vector<T>>(list)->data();
}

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
                        text.at("tokens").size(), array_of<uint8_t>(text.value("word_lengths", Json()))});
    return kept(made)->data();
}

const lf_string* strings_of(const Json& strings) {
    std::vector<lf_string> made;
    for (const Json& each : strings) {
        const std::string* text = kept<std::string>(each.at("text"));
        made.push_back({each.at("name").is_null() ? nullptr : string_of(each.at("name")), text->data(), text->size()});
    }
    return kept(made)->data();
}

/// Gives the text of the settings. With `read_fails` it then fails with those words, and with `read_throws` it
/// throws. With `loses_texts` it gives NULL for them, as an app would whose `malloc` had failed.
const char* read(void* context, lf_reading* reading) {
    Json given = std::move(*static_cast<Json*>(context));
    const Json& dropped = given["vocabulary"]["dropped_per_token"];
    *reading = {given.value("loses_texts", false) ? nullptr : texts_of(given["texts"]),
                given["texts"].size(),
                batches_of(given["batches"]),
                batches_of(given["held_out"]),
                given["batches"].size(),
                given["held_out"].size(),
                dropped.is_null() ? 0 : dropped.get<double>(),
                strings_of(given["strings"]),
                given["strings"].size()};
    if (given.contains("read_throws")) throw given["read_throws"].get<int>();
    return given.contains("read_fails") ? string_of(given["read_fails"]) : nullptr;
}

double counted(const char* path, const std::string& name) {
    std::ifstream file(path);
    for (std::string line; getline(file, line);)
        if (line.rfind(name, 0) == 0) return std::stod(line.substr(name.size()));
    return 0;
}

}  // namespace

const char* string_of(const Json& text) { return kept<std::string>(text)->c_str(); }

lf_task task_of(Json given) {
    Json &vocabulary = given["vocabulary"], &kinds = vocabulary["kinds"], &start = vocabulary["start"];
    lf_task task{};
    task.budget = given.at("budget"), task.reach = given.value("reach", 0u);
    task.vocabulary = {array_of<uint8_t>(kinds), kinds.size(), 0, array_of<int32_t>(start), start.size()};
    task.spare_memory_bytes = given.value("spare_memory_bytes", size_t{56} << 20);
    task.luck = array_of<double>(given["luck"]), task.luck_count = given["luck"].size();
    task.model = string_of(given.value("model", ""));
    task.battery_joules = given.value("battery_joules", 0.0);
    task.flops_per_joule = given.value("flops_per_joule", 0.0);
    task.memory_bytes = given.value("memory_bytes", size_t{0});
    task.read = read;
    task.read_context = kept(std::move(given));
    return task;
}

const OrtApiBase* runtime_at(const char* path) {
    setenv("ORT_DISABLE_TELEMETRY", "1", 1);
    void* library = dlopen(path, RTLD_NOW);
    void* entry = library ? dlsym(library, "OrtGetApiBase") : nullptr;
    if (!entry) throw std::runtime_error(dlerror());
    return reinterpret_cast<const OrtApiBase* (*)()>(entry)();
}

void print_with_costs(Json result) {
    result["seconds"] = std::chrono::duration<double>(std::chrono::steady_clock::now() - START).count();
    result["peak_bytes"] = 1024 * counted("/proc/self/status", "VmHWM:");
    result["read_bytes"] = counted("/proc/self/io", "rchar:");
    result["written_bytes"] = counted("/proc/self/io", "wchar:");
    std::cout << result << std::endl;
}
