#include "answers.h"

#include <cfloat>
#include <charconv>

#include "crypto.h"
#include "file.h"

namespace layerfold {
namespace {

constexpr size_t SCOPE_IN_TICKET = 8;

template <class Read>
auto answer_in(const std::string& text, Read read) {
    std::optional<decltype(read(Json()))> result;
    try {
        read_json(text, "it", LF_UNUSABLE, [&](const Json& json) { result = read(json); });
    } catch (const Failure& failure) {
        throw Setback(std::string("an answer outside the protocol: ") + failure.what(), Setback::hopeless);
    }
    return std::move(*result);
}

template <class Read>
auto if_valid(const std::string& text, Read read) -> std::optional<decltype(read(Json()))> {
    try {
        return answer_in(text, read);
    } catch (const Setback&) {
        return {};
    }
}

double seconds(const Json& value) { return std::max(0.0, real(value, -DBL_MAX, DBL_MAX)); }

FileSource source_in(const Json& json, const std::string& model) {
    FileSource source = FileSource{model}.own();
    std::string url = optional_text(json, "files_url");
    url = url.empty() ? source.url : url.substr(0, url.find_last_not_of('/') + 1) + "/";
    // A server does not know the path under which a front end shows it.
    if (url != "/" + source.url) source.url = url;
    source.suffix = optional_text(json, "files_suffix"),
    source.sealed_url = optional_text(json, "sealed_url");
    if (json.contains("part_bytes")) source.part_bytes = serial(json.at("part_bytes"));
    return source;
}

}  // namespace

FileSource FileSource::own() const {
    std::string scope = scope_of(model);
    FileSource source{model, "v1/files/" + scope + (scope.empty() ? "" : "/")};
    source.named = named;
    return source;
}

FileSource FileSource::unsealed() const {
    FileSource source = *this;
    source.sealed_url.clear();
    return source;
}

static Invited::Budget budget_in(const Json& told) {
    return {real(told.at("epsilon"), 0, DBL_MAX), real(told.at("delta"), DBL_MIN, 1)};
}

Invited::Budgets Invited::counted_in_of(const Json& json) {
    const Json& told = optional(json, "counted_in");
    expect(told.is_null() || told.is_object(), "counted_in must give a budget for each model's name");
    Budgets budgets;
    for (const auto& each : told.items()) {
        expect(is_model_name(each.key()), "it names no model");
        budgets[each.key()] = budget_in(each.value());
    }
    return budgets;
}

Invited::Invited(const std::string& given) : Invitation(given), text(given) {
    read_json(text, "the invitation", LF_UNUSABLE, [&](const Json& json) {
        ticket = json.at("ticket"), round = serial(json.at("round")), base = VersionRef::of(json.at("base"));
        expect(is_word(ticket), "its ticket is not plain text");
        terms = optional_text(json, "terms");
        expect(terms.empty() || is_hashed_name(terms), "the name of its terms is not plain");
        deadline_s = seconds(json.at("deadline_s")), source = source_in(json, base.model);
        if (json.contains("next_check_in_s")) next_check_in_s = seconds(json.at("next_check_in_s"));
        if (const Json& told = optional(optional(json, "compare"), "overdue_s"); !told.is_null())
            overdue_s = seconds(told);
        if (const Json& told = optional(json, "budget"); !told.is_null()) budget = budget_in(told);
        counted_in = counted_in_of(json);
        if (json.contains("servers")) json.at("servers").get_to(source.named);
        if (json.contains("homes")) json.at("homes").get_to(homes);
        if (const Json& told = optional(json, "kit"); !told.is_null())
            kit = FileRef::of(told), kit_signature = told.at("signature");
    });
}

std::variant<ComeBack, Invited> check_in_answer(const std::string& text) {
    return answer_in(text, [&](const Json& json) -> std::variant<ComeBack, Invited> {
        if (json.at("status") != "come_back") return Invited(text);
        ComeBack told{json.at("reason"), seconds(json.at("after_s")), seconds(json.at("before_s"))};
        if (json.contains("homes")) json.at("homes").get_to(told.homes);
        return told;
    });
}

VersionRef version_in(const std::string& text) { return answer_in(text, VersionRef::of); }

Release release_in(const std::string& text) {
    return answer_in(text, [](const Json& json) {
        VersionRef target = VersionRef::of(json.at("target"));
        Release release{serial(json.at("number")), target, optional_text(json, "signature"),
                        optional_text(json, "int8_signature"), source_in(json, target.model)};
        if (const Json& file = optional(json.at("target"), "runnable"); !file.is_null())
            release.runnable = FileRef::of(file);
        release.runnable_signature = optional_text(json, "runnable_signature");
        return release;
    });
}

Receipt receipt_in(const std::string& text) {
    return answer_in(text, [&](const Json& json) {
        std::string model = optional_text(json, "model");
        Seat seat{serial(json.at("round")), json.at("maker"), json.at("phone"), scope_of(model)};
        std::string digest = json.at("digest"), blinded = optional_text(json, "blinded"), listed;
        std::vector<uint64_t> layers;
        for (const Json& each : list(json.at("layers"), MOST_LAYERS))
            layers.push_back(serial(each.at("layer")));
        std::sort(layers.begin(), layers.end());
        for (uint64_t layer : layers) listed += (listed.empty() ? "" : ",") + std::to_string(layer);
        std::string statement = "layerfold receipt 1";
        for (const std::string& word :
             {std::to_string(seat.round), seat.maker, seat.phone, blinded.empty() ? digest : blinded,
              std::to_string(serial(json.at("examples"))), listed})
            statement += " " + word;
        if (!model.empty()) statement += " " + model;
        return Receipt{seat, text, digest, statement, optional_text(json, "signature")};
    });
}

Info info_in(const std::string& text) {
    return answer_in(text, [](const Json& json) {
        const Json& ring = optional(json, "keyring");
        return Info{serial(json.at("protocol")),
                    {optional_text(ring, "text"), optional_text(ring, "signature")}};
    });
}

std::optional<Problem> problem_in(const std::string& text) {
    return if_valid(text, [](const Json& json) {
        expect(json.at("final").is_boolean(), "it is not an aggregator's");
        Problem problem{json.at("reason"), json.at("message"), {}};
        if (!json.at("retry_after_s").is_null()) problem.retry_after_s = seconds(json.at("retry_after_s"));
        problem.stay = json.value("stay", false);
        return problem;
    });
}

std::optional<Seat> seat_of(const std::string& ticket) {
    return if_valid(from_base64(ticket.substr(0, ticket.find('.'))), [](const Json& json) {
        return Seat{serial(json.at(0)), json.at(1), json.at(2),
                    json.size() > SCOPE_IN_TICKET ? json.at(SCOPE_IN_TICKET) : Json("")};
    });
}

std::optional<uint64_t> number_in(std::string_view text) {
    uint64_t number = 0;
    const char* end = text.data() + text.size();
    if (text.empty() || text.size() > 18 || std::from_chars(text.data(), end, number).ptr != end) return {};
    return number;
}

bool is_word(std::string_view text) {
    return !text.empty() && std::all_of(text.begin(), text.end(), [](char c) { return c > ' ' && c <= '~'; });
}

}  // namespace layerfold
