// The C interface. No exception passes it.
#include <new>

#include "crypto.h"
#include "host.h"
#include "layerfold/phone.h"
#include "visit.h"

using namespace layerfold;

namespace {

/// As it may come from a file or a web page.
std::string trimmed(const char* given) {
    std::string text = given ? given : "", blank = " \t\r\n";
    return text.erase(text.find_last_not_of(blank) + 1).erase(0, text.find_first_not_of(blank));
}

std::string hex_of(const char* given, size_t digits, const std::string& what) {
    std::string text = trimmed(given);
    for (char& c : text) c += c >= 'A' && c <= 'F' ? 'a' - 'A' : 0;
    require(2 * from_hex(text).size() == digits, LF_BAD_ARGUMENT,
            what + " must be " + std::to_string(digits) + " hex digits");
    return text;
}

Masking masking_of(const lf_masks& masks) {
    Masking masking{
        {}, from_hex(hex_of(masks.phone_key, 64, "phone_key")), trimmed(masks.voucher), !masks.are_optional};
    require(masks.holders && masks.holder_count && is_word(masking.voucher) &&
                masking.voucher.size() <= LONGEST_VOUCHER_BYTES,
            LF_BAD_ARGUMENT, "masks need holders and a voucher");
    for (const lf_holder* each = masks.holders; each < masks.holders + masks.holder_count; each++)
        masking.holders[trimmed(each->name)].push_back(hex_of(each->key, 64, "a holder's key"));
    masking.least_holders = masks.least_holders ? masks.least_holders : masking.holders.size();
    if (masks.least_phones) masking.least_phones = masks.least_phones;
    return masking;
}

App app_of(const lf_config& config) {
    require(config.urls && config.url_count && config.folder && *config.folder && config.http.exchange,
            LF_BAD_ARGUMENT, "the config needs urls, a folder and http");
    require(config.max_epsilon >= 0 && config.max_delta >= 0 && config.patience_s >= 0, LF_BAD_ARGUMENT,
            "max_epsilon, max_delta and patience_s must be 0 or more");
    App app{{}, hex_of(config.root_key, 64, "root_key"), hex_of(config.cluster, 16, "cluster")};
    app.keeps_order = config.keeps_order;
    for (size_t i = 0; i < config.url_count; i++) {
        std::string url = trimmed(config.urls[i]);
        require(is_address(url), LF_BAD_ARGUMENT,
                "expected an address that starts with http:// or https://, got " + url);
        app.urls.push_back(url.erase(url.find_last_not_of('/') + 1));
    }
    if (config.max_epsilon) app.required = {config.max_epsilon, config.max_delta ? config.max_delta : 1e-7};
    if (config.patience_s)
        app.timeouts.transfer_patience_s = config.patience_s,
        app.timeouts.call_patience_s = config.patience_s / 10;
    if (config.masks.holder_count || config.masks.phone_key || config.masks.voucher)
        app.masking = masking_of(config.masks);
    return app;
}

std::string model_in(const char* given) {
    std::string name = trimmed(given);
    require(name.empty() || is_model_name(name), LF_BAD_ARGUMENT,
            "a model's name is up to 32 letters, digits, - and _, not " + name);
    return name;
}

Visit::Tasks tasks_in(const lf_task* given, size_t count) {
    Visit::Tasks tasks;
    require(count >= 1 && count <= MOST_OFFERED, LF_BAD_ARGUMENT, "a turn takes 1 to 16 tasks");
    for (size_t i = 0; i < count; i++, given++) {
        check_task(given);
        require(
            given->budget >= 1 && std::max(given->budget, given->reach) <= 65'535 && given->device_class <= 7,
            LF_BAD_ARGUMENT,
            "the budget must be from 1 to 65535, the reach up to 65535, and the device class up to 7");
        tasks[model_in(given->model)] = given;
    }
    require(count == 1 || tasks.size() - tasks.count("") == count, LF_BAD_ARGUMENT,
            "each of several tasks must name a model of its own");
    return tasks;
}

}  // namespace

const char* lf_status_name(lf_status status) {
    static constexpr const char* NAMES[] = {
        "ok",        "cancelled", "bad_argument", "damaged", "unusable", "disk",
        "no_memory", "diverged",  "runtime",      "no_text", "not_now",  "unavailable",
        "refused",   "unsound",   "not_private",  "no_kit",  "busy",     "not_masked",
        "too_costly"};
    return size_t(status) < std::size(NAMES) ? NAMES[status] : "";
}

struct lf_trainer {
    const OrtApiBase* runtime;
    Cancellation cancellation;
    Message message;
};

lf_trainer* lf_trainer_new(const OrtApiBase* runtime) {
    return new (std::nothrow) lf_trainer{runtime, {}, {}};
}

void lf_trainer_free(lf_trainer* trainer) { delete trainer; }

lf_status lf_train(lf_trainer* trainer, const lf_task* task) {
    if (!trainer) return LF_BAD_ARGUMENT;
    try {
        check_task(task);
        require(task->folder && task->kit && task->invitation && task->body_path, LF_BAD_ARGUMENT,
                "a field of the task is NULL");
        Folder folder(task->folder, trainer->cancellation);
        std::string hidden =
            train(*task, Invitation(task->invitation), folder, trainer->runtime, trainer->cancellation);
        return trainer->message = hidden.c_str(), LF_OK;
    } catch (const std::exception& cause) {
        return trainer->message = words_of(cause), status_of(cause);
    }
}

const char* lf_trainer_message(const lf_trainer* trainer) {
    return trainer ? trainer->message.text : "the trainer is NULL";
}

void lf_trainer_cancel(lf_trainer* trainer) {
    if (trainer) trainer->cancellation.ask();
}

struct lf_phone {
    lf_config config{};
    App app;
    std::string folder;
    std::optional<std::string> app_version;
    std::exception_ptr mistake;
    Cancellation cancellation;

    lf_result result;
    Message message, reason, model;
    std::string receipt;
    Visit::Released released;
    std::vector<lf_file> files;

    template <class Check, class Work>
    const lf_result* visit(const char* given_token, Check check, Work work) {
        constexpr double AFTER_NO_VISIT_S = 900;
        result = {LF_OK, "", "", AFTER_NO_VISIT_S, "", 0, 0, nullptr, 0, ""};
        try {
            if (mistake) std::rethrow_exception(mistake);
            std::string token = trimmed(given_token);
            require(is_word(token), LF_BAD_ARGUMENT,
                    "the token is empty, or has characters that no token has");
            check(), cancellation.check();
            Host host(config.http, config.keeps_order, cancellation);
            Visit visit(app, folder, app_version, token, host, cancellation);
            work(visit);
        } catch (const std::exception& cause) {
            result.status = status_of(cause), result.message = message = words_of(cause);
            if (auto* verdict = dynamic_cast<const Verdict*>(&cause))
                result.reason = reason = verdict->reason.c_str();
        }
        return &result;
    }
};

constexpr lf_result NO_PHONE{LF_BAD_ARGUMENT, "the phone is NULL", "", 0, "", 0, 0, nullptr, 0, ""};

lf_phone* lf_phone_new(const lf_config* config) {
    auto* phone = new (std::nothrow) lf_phone;
    if (!phone) return nullptr;
    try {
        require(config, LF_BAD_ARGUMENT, "the config is NULL");
        phone->app = app_of(phone->config = *config), phone->folder = config->folder;
        if (config->app_version) phone->app_version = std::string(config->app_version).substr(0, 128);
    } catch (const std::exception&) {
        phone->mistake = std::current_exception();
    }
    return phone;
}

void lf_phone_free(lf_phone* phone) { delete phone; }

const lf_result* lf_turn(lf_phone* phone, const char* token, const lf_task* task) {
    return lf_turn_among(phone, token, task, 1);
}

const lf_result* lf_turn_among(lf_phone* phone, const char* token, const lf_task* given, size_t count) {
    Visit::Tasks tasks;
    auto check = [&] {
        tasks = tasks_in(given, count);
        require(phone->config.runtime, LF_BAD_ARGUMENT, "the config has no runtime");
    };
    auto work = [&](Visit& visit) {
        auto tell = [&] {
            phone->result.next_turn_s = visit.next_turn_s();
            phone->result.model = phone->model = visit.model().c_str();
        };
        try {
            phone->receipt = visit.turn(tasks, phone->config.runtime).text;
        } catch (...) {
            tell();
            throw;
        }
        phone->result.receipt = phone->receipt.c_str(), tell();
        phone->result.message = phone->message = visit.hidden_failure().c_str();
    };
    return phone ? phone->visit(token, check, work) : &NO_PHONE;
}

const lf_result* lf_fetch_release(lf_phone* phone, const char* token, const char* precision) {
    return lf_fetch_release_of(phone, token, nullptr, precision);
}

const lf_result* lf_fetch_release_of(lf_phone* phone, const char* token, const char* model,
                                     const char* precision) {
    precision = precision ? precision : "";
    auto check = [&] {
        phone->model = model_in(model).c_str();
        require(!*precision || is_precision(precision) || precision == RUNNABLE, LF_BAD_ARGUMENT,
                "the precision must be runnable, int8, average, float32, bfloat16 or int6");
    };
    auto work = [&](Visit& visit) {
        const auto& [number, version, files_id, paths] = phone->released =
            visit.release(phone->model.text, precision);
        phone->files.clear();
        for (const auto& [name, path] : paths) phone->files.push_back({name.c_str(), path.c_str()});
        phone->result = {LF_OK, "", "", 0, "", number, version, phone->files.data(), phone->files.size()};
        phone->result.model = phone->model.text, phone->result.files_id = files_id;
    };
    return phone ? phone->visit(token, check, work) : &NO_PHONE;
}

const lf_result* lf_drop_releases_before(lf_phone* phone, const char* model, uint64_t files_id) {
    auto check = [&] { phone->model = model_in(model).c_str(); };
    auto work = [&](Visit& visit) {
        visit.drop_releases_before(phone->model.text, files_id);
        phone->result.next_turn_s = 0;
    };
    return phone ? phone->visit("unsent", check, work) : &NO_PHONE;
}

void lf_phone_cancel(lf_phone* phone) {
    if (phone) phone->cancellation.ask();
}

lf_status lf_public_key(const char* phone_key, char public_key[65]) try {
    require(public_key, LF_BAD_ARGUMENT, "");
    public_key[to_hex(public_key_of(from_hex(hex_of(phone_key, 64, "")))).copy(public_key, 64)] = 0;
    return LF_OK;
} catch (const std::exception& cause) {
    return status_of(cause);
}
