// layerfold-phone turn|release|drop SETTINGS: a phone on Linux, which makes one call.
//
// SETTINGS is a JSON file with a `token` and the fields of lf_config and lf_task, where `runtime` is the path
// of libonnxruntime. It prints the result and what Linux counted. SIGTERM cancels it.
// For several models, `models` lists each task's own fields. `drop` needs the `files_id` that is in use.
#include <layerfold/phone.h>

#include <csignal>
#include <fstream>
#include <iostream>

#include "curl.h"
#include "task.h"

static lf_phone* phone;

static lf_phone* phone_of(const Json& given) {
    std::vector<const char*> urls;
    for (const Json& url : given.at("urls")) urls.push_back(string_of(url));
    lf_config config{urls.data(), urls.size(), given.value("keeps_order", false)};
    config.root_key = string_of(given.at("root_key")), config.cluster = string_of(given.at("cluster"));
    config.folder = string_of(given.at("folder"));
    config.app_version = given.contains("app_version") ? string_of(given.at("app_version")) : nullptr;
    config.max_epsilon = given.value("max_epsilon", 0.0), config.max_delta = given.value("max_delta", 0.0);
    config.patience_s = given.value("patience_s", 0.0);
    std::vector<lf_holder> holders;
    if (given.contains("voucher")) {
        for (const Json& pair : given.at("holders"))
            holders.push_back({string_of(pair.at(0)), string_of(pair.at(1))});
        config.masks = {holders.data(),
                        holders.size(),
                        string_of(given.at("phone_key")),
                        string_of(given.at("voucher")),
                        given.value("are_optional", false),
                        given.value("least_holders", 0u),
                        given.value("least_phones", 0u)};
    }
    config.http = curl_http(), config.runtime = runtime_at(string_of(given.at("runtime")));
    return lf_phone_new(&config);
}

int main(int count, char** arguments) try {
    std::string call = count == 3 ? arguments[1] : "";
    if (call != "turn" && call != "release" && call != "drop")
        throw std::runtime_error("usage: layerfold-phone turn|release|drop SETTINGS");
    Json given = Json::parse(std::ifstream(arguments[2])), files = Json::object();
    std::vector<lf_task> tasks;
    for (Json own : given.value("models", Json::array({Json::object()}))) {
        own.insert(given.begin(), given.end());
        tasks.push_back(task_of(std::move(own)));
    }
    const char* token = string_of(given.at("token"));
    phone = phone_of(given);
    std::signal(SIGTERM, [](int) { lf_phone_cancel(phone); });
    std::signal(SIGXFSZ, SIG_IGN);
    const char* model = string_of(given.value("model", ""));
    const char* precision = string_of(given.value("precision", ""));
    const lf_result& result = *(call == "turn"   ? lf_turn_among(phone, token, tasks.data(), tasks.size())
                                : call == "drop" ? lf_drop_releases_before(phone, model, given.at("files_id"))
                                                 : lf_fetch_release_of(phone, token, model, precision));
    for (size_t i = 0; i < result.file_count; i++) files[result.files[i].name] = result.files[i].path;
    print_with_costs({{"status", lf_status_name(result.status)},
                      {"message", result.message},
                      {"reason", result.reason},
                      {"model", result.model},
                      {"next_turn_s", result.next_turn_s},
                      {"receipt", *result.receipt ? Json::parse(result.receipt) : Json()},
                      {"release", result.release},
                      {"version", result.version},
                      {"files_id", result.files_id},
                      {"files", files}});
    std::signal(SIGTERM, SIG_IGN);
    lf_phone_free(phone);
    return 0;
} catch (const std::exception& failure) {
    std::cerr << failure.what() << std::endl;
    return 2;
}
