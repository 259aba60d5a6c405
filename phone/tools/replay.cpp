// layerfold-replay FOLDER < TRANSCRIPT: makes a transcript's calls, gives the protocol its answers in turn,
// and prints the transcript that comes of that. tests/transcripts/player.py is its twin, and has the format.
#include <algorithm>
#include <filesystem>
#include <iostream>

#include "crypto.h"
#include "protocol/phone.h"

namespace layerfold {
namespace {

void print(const Json& line) { std::cout << text_of(line) << "\n"; }

Json noted(const Request& request) {
    const Limits& given = request.limits;
    Json limits = Json::object();
    for (auto [name, limit_s] : {std::pair{"whole_s", given.whole_s},
                                 {"head_s", given.head_s},
                                 {"connect_s", given.connect_s},
                                 {"idle_s", given.idle_s},
                                 {"receipt_s", given.receipt_s},
                                 {"asked_s", given.asked_s}})
        if (std::isfinite(limit_s)) limits[name] = limit_s;
    Json line = {{"method", request.method},
                 {"url", request.url},
                 {"headers", request.headers},
                 {"limits", limits},
                 {"follows_redirects", request.follows_redirects},
                 {"authorities", request.authorities ? Json(*request.authorities) : Json()}};
    if (request.sending) line["update_bytes"] = request.sending->size_bytes;
    if (!request.json.empty()) line["json"] = Json::parse(request.json);
    return line;
}

class PretendWorld : public World {
  public:
    std::deque<Json> answers;

    double now_s() const override { return now_s_; }
    double unix_s() const override { return now_s_; }
    double draw() override { return 0.5; }
    Urls shuffled(Urls urls) override { return urls; }
    void sleep(double wait_s) override { print({{"wait_s", wait_s}}), pass(wait_s); }

    void exchange(const Request& request, const Reader& reader) override {
        Json line = noted(request), answer = answers.empty() ? Json() : answers.front();
        print({{"request", line}, {"answer", answer}});
        require(!answers.empty(), LF_CANCELLED, "the transcript has no more answers");
        answers.pop_front();
        if (request.sending)
            request.sending->has_begun = answer.contains("began"),
            request.sending->was_unasked = answer.contains("unasked");
        if (answer.contains("status") && !tell(answer, reader)) return;
        std::string fails = answer.value("fails", "");
        if (fails == "cut") throw Setback(fails, Setback::broken);
        if (fails == "certificate") throw Setback(fails, Setback::unknown_certificate);
        if (fails != "silent") return;
        pass(*std::min_element(line["limits"].begin(), line["limits"].end()));
        throw silence();
    }

  private:
    static bool tell(const Json& answer, const Reader& reader) {
        AnswerHead head{answer.at("status"), {}};
        for (const auto& [name, value] : optional(answer, "headers").items()) {
            std::string lower = name;
            for (char& c : lower) c = std::tolower(c);
            head.headers[lower] = value;
        }
        std::string body = answer.value("text", "") + from_base64(answer.value("base64", "")) +
                           std::string(answer.value("zeros", 0), 0);
        if (!reader.on_head(head)) return false;
        // In odd pieces, which must make no difference.
        for (size_t start = 0, count = 7; start < body.size(); start += count, count *= 3)
            if (!reader.on_chunk(std::string_view(body).substr(start, count))) return false;
        return true;
    }

    void pass(double seconds) { now_s_ = std::min(now_s_ + seconds, deadline_s_), check_deadline(); }

    double now_s_ = 0;
};

class Player {
  public:
    Player(const std::string& folder, World& world) : world_(world), path_(folder) {}

    void play(const Json& call) {
        Json result;
        print(call);
        try {
            result = result_of(call, call.at("call"));
        } catch (const Verdict& verdict) {
            result = lf_status_name(verdict.status) + (verdict.reason.empty() ? "" : ": " + verdict.reason);
        } catch (const Failure& failure) {
            result = lf_status_name(failure.status);
        }
        uint64_t keyring = kept_.keyring.text.empty() ? 0 : Keyring(kept_.keyring.text).number;
        Json kept = {{"seen_version", kept_.seen.of("").version},
                     {"seen_release", kept_.seen.of("").release},
                     {"next_check_in_at", kept_.next_check_in_at},
                     {"keyring", keyring}};
        for (const auto& [scope, marks] : kept_.seen.marks)
            if (!scope.empty()) kept[scope] = {{"version", marks.version}, {"release", marks.release}};
        print({{"result", result}, {"kept", kept}});
    }

  private:
    static constexpr Profile PROFILE{2, 0, 0};

    Json result_of(const Json& call, const std::string& name) {
        if (name == "open") return open(call), nullptr;
        if (name == "plant")
            return zeros(File::cut_to(folder_of("").path_of(call.at("name")), 0), call), nullptr;
        if (name == "report")
            return kept_.last_turn = {call.at("outcome"), call.at("stage"), call.at("app")}, nullptr;
        if (name == "check_in") return check_in(call.value("models", Urls()));
        if (name == "release") return release(call.value("model", ""));
        return name == "download" ? download() : upload(call);
    }

    static std::shared_ptr<File> zeros(std::shared_ptr<File> file, const Json& call) {
        std::string bytes(call.at("zeros").get<size_t>(), 0);
        return file->write(bytes.data(), bytes.size(), 0), file;
    }

    void open(const Json& call) {
        App app{call.at("urls"), call.at("root_key"), call.at("cluster"), {}, {}};
        if (call.contains("required"))
            app.required = {call["required"].at("epsilon"), call["required"].at("delta")};
        Timeouts& timeouts = app.timeouts;
        timeouts.call_patience_s = call.at("timeouts").value("call_patience_s", timeouts.call_patience_s);
        timeouts.transfer_patience_s =
            call.at("timeouts").value("transfer_patience_s", timeouts.transfer_patience_s);
        folders_.clear();
        auto of_model = [this](const std::string& id) -> Folder& { return folder_of(id); };
        phone_.emplace(app, call.at("token"), world_, of_model, kept_);
    }

    Folder& folder_of(const std::string& model_id) {
        auto path = scope_of(model_id).empty() ? path_ / "first" : path_ / "models" / name_of(model_id);
        std::filesystem::create_directories(path);
        return folders_.try_emplace(path, path, never_).first->second;
    }

    Json check_in(const std::vector<std::string>& names) {
        std::vector<Offer> offers;
        for (const std::string& name : names) offers.push_back({name, {}});
        auto answer = phone_->check_in(PROFILE, offers);
        if (auto* told = std::get_if<ComeBack>(&answer)) return told->reason;
        phone_->require_privacy(std::get<Invited>(answer));
        invited_ = std::get<Invited>(answer);
        ref_ = invited_->base, source_ = invited_->source, precision_ = invited_->precision;
        return "invited to " + std::to_string(invited_->round) + ending_for(ref_->model);
    }

    Json release(const std::string& name) {
        Release release = phone_->release(name);
        ref_ = release.target, source_ = release.source, precision_ = release.precision();
        return "release " + std::to_string(release.number) + " is version " + std::to_string(ref_->version);
    }

    Json download() {
        require(ref_.has_value(), LF_BAD_ARGUMENT, "no version was named");
        phone_->download(*ref_, phone_->manifest(*ref_, source_, precision_), source_, {});
        Json sizes;
        Folder& folder = folder_of(ref_->model);
        for (const std::string& name : folder.names())  // Python's cache keeps no empty file.
            if (uint64_t size_bytes = folder.held_bytes(name)) sizes[name] = size_bytes;
        return sizes;
    }

    Json upload(const Json& call) {
        require(invited_.has_value(), LF_BAD_ARGUMENT, "the phone was not invited");
        auto body = zeros(File::scratch(path_ / "body"), call);
        Update update{invited_->ticket, digest_of(*body, never_), ""};
        return "counted in " +
               std::to_string(phone_->upload(*invited_, PROFILE, update, *body, [] {}).seat.round);
    }

    World& world_;
    Cancellation never_;
    std::filesystem::path path_;
    std::map<std::string, Folder> folders_;
    Kept kept_;
    std::optional<Phone> phone_;
    std::optional<Invited> invited_;
    std::optional<VersionRef> ref_;
    FileSource source_;
    std::string precision_;
};

}  // namespace
}  // namespace layerfold

int main(int count, char** arguments) {
    using namespace layerfold;
    if (count != 2) return std::cerr << "usage: layerfold-replay FOLDER < TRANSCRIPT\n", 2;
    PretendWorld world;
    std::vector<Json> calls;
    for (std::string text; getline(std::cin, text);) {
        Json line = Json::parse(text);
        if (line.contains("call")) calls.push_back(line);
        if (line.contains("answer")) world.answers.push_back(line["answer"]);
    }
    Player player(arguments[1], world);
    for (const Json& call : calls) player.play(call);
}
