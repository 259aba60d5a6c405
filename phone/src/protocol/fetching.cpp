#include "fetching.h"

#include "crypto.h"

namespace layerfold {
namespace {

constexpr size_t FRESH_STARTS = 3, LONGEST_PROBLEM_BYTES = 1 << 16;
/// In place of `PROGRESS_BYTES`, while there is another place to go to.
constexpr uint64_t BRISK_BYTES = 128 << 10;

using Detour = FileSource::Detour;

/// Gives the address of a file, or of the part of it that is named.
using Place = std::function<std::string(const std::string& part)>;

Place place_at(const FileSource& source, const std::string& server, const std::string& name) {
    bool is_whole = source.url.find("://") != source.url.npos;
    std::string start = (is_whole               ? ""
                         : source.url[0] == '/' ? origin_of(server)
                                                : server + "/") +
                        source.url + name;
    return [start, suffix = source.suffix](const std::string& part) { return start + part + suffix; };
}

/// Why `read` failed, if another place could do better. An answer that is too long can fill the disk.
std::exception_ptr failure_of(const std::function<void()>& read) {
    try {
        return read(), nullptr;
    } catch (const Setback&) {
        return std::current_exception();
    } catch (const Failure& failure) {
        if (!dynamic_cast<const Verdict*>(&failure) && !is_disk_full(failure)) throw;
        return std::current_exception();
    }
}

/// Anyone on the way can forge a sealed place's answers, so none is acted on.
bool try_sealed(FileSource& source, const std::string& name, const std::function<void(const Place&)>& read) {
    if (source.sealed_url.empty()) return false;
    std::string start = source.sealed_url + blake3_hex("layerfold sealed name 1 " + name).substr(0, 32);
    Place place = [&](const std::string& part) { return start + part + ".bin"; };
    if (!failure_of([&] { read(place); })) return true;
    source.sealed_url.clear();
    return false;
}

/// `reader` gets an answer of 200 or 206. Any other is returned, unless it is a sealed place's.
std::optional<Answer> get(Aggregators& servers, const std::string& address, uint64_t from, bool is_sealed,
                          bool is_brisk, const Reader& reader) {
    Request request{"GET", address};
    Limits& limits = request.limits;
    if (from) request.headers["Range"] = "bytes=" + std::to_string(from) + "-";
    limits.connect_s = servers.limit_s(servers.timeouts.answer_s),
    limits.idle_s = servers.limit_s(servers.timeouts.idle_s);
    limits.head_s = limits.connect_s + limits.idle_s;
    request.follows_redirects = !is_sealed;

    std::optional<Answer> refusal;
    is_brisk |= is_sealed;
    double since_s = 0, step_s = is_brisk ? limits.idle_s : servers.timeouts.idle_s;
    uint64_t count = 0, step_bytes = is_brisk ? BRISK_BYTES : PROGRESS_BYTES;
    bool is_late = false;
    auto on_head = [&](const AnswerHead& head) {
        since_s = servers.world.now_s();
        if (head.status == 200 || head.status == 206) return reader.on_head(head);
        if (is_sealed) throw Setback("HTTP status " + std::to_string(head.status));
        return refusal = Answer{head, ""}, true;
    };
    auto on_chunk = [&](std::string_view chunk) {
        if ((count += chunk.size()) >= step_bytes) since_s = servers.world.now_s(), count = 0;
        bool was_late = std::exchange(is_late, servers.world.now_s() > since_s + step_s);
        if (was_late && is_late) throw silence();  // It trickles.
        if (refusal) return (refusal->body += chunk).size() < LONGEST_PROBLEM_BYTES;
        return reader.on_chunk(chunk);
    };
    servers.exchange(request, {on_head, on_chunk});
    return refusal;
}

/// Where an answer starts, and the file's size if it says. A cache may give another range than asked.
std::pair<uint64_t, std::optional<uint64_t>> span_of(const AnswerHead& head, uint64_t asked_from) {
    if (head.status == 200) return {0, number_in(head["content-length"])};
    std::string range = head["content-range"], unit = "bytes ";
    size_t dash = range.find('-'), slash = range.find('/', dash);
    if (range.rfind(unit, 0) == 0 && slash != range.npos)
        if (auto start = number_in(range.substr(unit.size(), dash - unit.size())))
            return {*start, number_in(range.substr(slash + 1))};
    return {asked_from, {}};
}

bool is_compressed(const AnswerHead& head) {
    return head["content-encoding"] != "" && head["content-encoding"] != "identity";
}

/// Such as a portal's page.
bool has_another_size(const AnswerHead& head, uint64_t size_bytes) {
    return !is_compressed(head) && span_of(head, 0).second.value_or(size_bytes) != size_bytes;
}

/// Writes a file as it arrives, since the system may kill an app without a word.
class Saver {
  public:
    Saver(Folder& folder, const std::string& name, uint64_t start, bool is_sealed)
        : end(start), folder_(folder), name_(name) {
        if (!start) folder.remove(name);
        file_ = File::cut_to(folder.path_of(name), start);
        if (is_sealed) opener_.emplace(from_hex(blake3_hex("layerfold sealed key 1 " + name)), start);
    }

    void add(std::string_view chunk) try {
        file_->write(opener_ ? (*opener_)(chunk).data() : chunk.data(), chunk.size(), end);
        end += chunk.size();
    } catch (const Failure& failure) {
        if (is_disk_full(failure)) folder_.remove(name_);  // The phone's owner needs the room more.
        throw;
    }

    uint64_t end;

  private:
    Folder& folder_;
    std::string name_;
    std::shared_ptr<File> file_;
    std::optional<Keystream> opener_;
};

class Download {
  public:
    Download(Aggregators& servers, Folder& folder, const FileRef& file, bool is_size_known,
             uint64_t part_bytes)
        : servers_(servers),
          folder_(folder),
          file_(file),
          is_size_known_(is_size_known),
          part_bytes_(part_bytes),
          held_bytes_(std::min(folder.held_bytes(file.name), file.size_bytes)) {}

    /// What a cut attempt brought is kept. If it was forged, `attempt` sees that and starts afresh.
    void attempt_sealed(const Place& place, double patience_s) {
        if (held_bytes_ == file_.size_bytes) forget();
        spared_bytes_ = is_size_known_ ? held_bytes_ : 0;
        if (!servers_.world.within(patience_s, [&] { get_the_rest(place, true); })) throw silence();
        if (!folder_.is_whole(file_.name)) start_afresh("does not match its hash");
    }

    /// The CDN, briefly, and then the server from the start: what the CDN sent may be an error page.
    void attempt_either(const Place& of_cdn, const Place& own) {
        std::exception_ptr first = failure_of([&] {
            if (!servers_.world.within(servers_.timeouts.first_s, [&] { attempt(of_cdn); })) throw silence();
        });
        if (!first) return;
        try {
            held_bytes_ = 0;
            attempt(own);
        } catch (const Setback& setback) {  // A front end may pass no files.
            if (setback.is(Setback::hopeless)) std::rethrow_exception(first);
            throw;
        }
    }

    /// Each place goes on from the byte that the last has reached.
    void attempt_with_detour(FileSource& source, const Place& of_cdn, const Place& own) {
        uint64_t had_bytes = held_bytes_;
        is_brisk_ = true;
        if (source.detour == Detour::untried) try {
                return attempt(of_cdn);
            } catch (const Setback& setback) {
                if (!setback.is(Setback::silent) || held_bytes_ <= had_bytes) throw;
                source.detour = Detour::taken, had_bytes = held_bytes_;
            }
        if (source.detour == Detour::taken) try {
                return attempt(own);
            } catch (const Setback&) {
                if (++source.detour_failures < servers_.failover(source.named)->urls.size() && held_bytes_ <= had_bytes) throw;
            } catch (const Verdict&) {  // A front end may pass no files.
            }
        source.detour = Detour::over, is_brisk_ = false;
        attempt(of_cdn);
    }

    void attempt(const Place& place) {
        spared_bytes_ = 0;
        if (folder_.lacks(file_.name)) held_bytes_ = 0;
        if (held_bytes_ == file_.size_bytes) forget();
        if (held_bytes_ < furthest_bytes_ && fresh_starts_ < FRESH_STARTS)
            furthest_bytes_ = 0, fresh_starts_++;
        furthest_bytes_ = std::max(furthest_bytes_, held_bytes_);
        bool has_ended_a_pass = false;
        try {
            bool is_to_the_end = get_the_rest(place, false);
            if (folder_.is_whole(file_.name)) return;
            if (!is_to_the_end && held_bytes_ < file_.size_bytes) throw Setback(file_.name + " was cut");
            has_ended_a_pass = fresh_starts_ < FRESH_STARTS && furthest_bytes_ > 0;
            start_afresh("does not match its hash", Setback::hopeless);
        } catch (Setback& setback) {
            if (has_ended_a_pass || held_bytes_ >= furthest_bytes_ + PROGRESS_BYTES)
                setback.marks |= Setback::progressed;
            throw;
        }
    }

  private:
    void forget() {
        held_bytes_ = std::min(spared_bytes_, folder_.held_bytes(file_.name));
        if (!held_bytes_) return folder_.remove(file_.name);
        File::cut_to(folder_.path_of(file_.name), held_bytes_);
    }

    [[noreturn]] void start_afresh(const char* why, unsigned marks = 0) {
        forget();
        throw Setback(file_.name + " " + why, marks);
    }

    /// Whether the answer said that it reached the file's end. One with no length looks whole when cut.
    bool get_the_rest(const Place& place, bool is_sealed) {
        if (!part_bytes_) return get_part(place(""), 0, file_.size_bytes, is_sealed);
        for (uint64_t first = held_bytes_ / part_bytes_ * part_bytes_, end; first < file_.size_bytes;
             first = end) {
            end = first + std::min(part_bytes_, file_.size_bytes - first);
            bool has_ended = get_part(place("." + std::to_string(first) + "-" + std::to_string(end)), first,
                                      end, is_sealed);
            if (held_bytes_ < end) return has_ended;
        }
        return true;
    }

    bool get_part(const std::string& address, uint64_t first, uint64_t end, bool is_sealed) {
        uint64_t offset = held_bytes_ - first, repeated_bytes = 0;
        std::optional<Saver> saver;
        std::optional<uint64_t> size_bytes;
        auto on_head = [&](const AnswerHead& head) {
            if (offset && is_compressed(head))
                start_afresh("is kept compressed, and cannot be resumed", Setback::stay);
            if (is_size_known_ && has_another_size(head, end - first))
                throw Setback(file_.name + " came with another size", Setback::hopeless);
            auto [start, told_bytes] = span_of(head, offset);
            if (start > offset) start_afresh("came with a gap", Setback::hopeless);
            bool may_rewind = !is_size_known_ || (told_bytes && !is_sealed);
            if (!may_rewind) repeated_bytes = offset - start;
            saver.emplace(folder_, file_.name, held_bytes_ = first + start + repeated_bytes, is_sealed);
            return size_bytes = told_bytes, true;
        };
        auto on_chunk = [&](std::string_view chunk) {
            size_t skipped_bytes = std::min<uint64_t>(repeated_bytes, chunk.size());
            chunk.remove_prefix(skipped_bytes), repeated_bytes -= skipped_bytes;
            if (held_bytes_ + chunk.size() > end) start_afresh("is too long", Setback::hopeless);
            saver->add(chunk);
            return held_bytes_ = saver->end, true;
        };
        if (auto refusal = get(servers_, address, offset, is_sealed, is_brisk_, {on_head, on_chunk})) {
            if (refusal->status == 416)
                start_afresh("has no such range", (++refused_ranges_ > FRESH_STARTS) * Setback::hopeless);
            judge(refusal->status, problem_in(refusal->body));
        }
        return size_bytes && held_bytes_ >= first + *size_bytes;
    }

    Aggregators& servers_;
    Folder& folder_;
    const FileRef& file_;
    bool is_size_known_, is_brisk_ = false;
    uint64_t spared_bytes_ = 0;  ///< The start that a sealed place cannot take away.
    uint64_t part_bytes_, held_bytes_, furthest_bytes_ = 0;
    size_t fresh_starts_ = 0, refused_ranges_ = 0;
};

void read_bundle(Aggregators& servers, Folder& folder, const std::string& address, bool is_sealed,
                 bool is_brisk, const std::vector<FileRef>& parts, uint64_t size_bytes) {
    auto part = parts.begin();
    std::optional<Saver> saver;
    bool has_begun = false;
    auto on_head = [&](const AnswerHead& head) {
        return has_begun = head.status == 200 && !has_another_size(head, size_bytes);
    };
    auto on_chunk = [&](std::string_view chunk) {
        while (!chunk.empty() && part != parts.end()) {
            if (!saver) saver.emplace(folder, part->name, 0, is_sealed);
            size_t count = std::min<uint64_t>(chunk.size(), part->size_bytes - saver->end);
            saver->add(chunk.substr(0, count));
            chunk.remove_prefix(count);
            if (saver->end == part->size_bytes) saver.reset(), ++part;
        }
        return chunk.empty();
    };
    std::optional<Answer> refusal;
    try {
        refusal = get(servers, address, 0, is_sealed, is_brisk, {on_head, on_chunk});
    } catch (const Setback& setback) {
        if (!has_begun || !setback.is(Setback::broken)) throw;
    }
    if (auto problem = refusal ? problem_in(refusal->body) : std::nullopt; problem && problem->retry_after_s)
        judge(refusal->status, problem);
}

}  // namespace

void fetch(Aggregators& servers, Folder& folder, FileSource& source, const FileRef& file,
           bool may_fall_back) {
    if (!file.size_bytes) File::cut_to(folder.path_of(file.name), 0);
    if (folder.is_whole(file.name)) return;
    Download download(servers, folder, file, !may_fall_back,
                      !may_fall_back && source.splits(file.size_bytes) ? source.part_bytes : 0);
    double patience_s = may_fall_back ? servers.timeouts.first_s : INFINITY;
    if (try_sealed(source, file.name,
                   [&](const Place& place) { download.attempt_sealed(place, patience_s); }))
        return;
    auto attempt = [&](const std::string& server) {
        Place place = place_at(source, server, file.name);
        if (!source.is_cdn()) return download.attempt(place);
        Place own = place_at(source.own(), server, file.name);
        may_fall_back ? download.attempt_either(place, own) : download.attempt_with_detour(source, place, own);
    };
    servers.persist(attempt, servers.timeouts.transfer_patience_s, source.named);
}

void begin_all(Aggregators& servers, Folder& folder, FileSource& source, const std::string& bundle,
               const std::vector<FileRef>& parts) {
    uint64_t size_bytes = 0;
    for (const FileRef& part : parts) size_bytes += part.size_bytes;
    if (source.splits(size_bytes) || source.detour == Detour::taken) return;
    bool is_brisk = source.is_cdn() && source.detour == Detour::untried;
    auto read = [&](const Place& place, bool is_sealed) {
        read_bundle(servers, folder, place(""), is_sealed, is_brisk, parts, size_bytes);
    };
    if (try_sealed(source, bundle, [&](const Place& place) { read(place, true); })) return;
    size_t failures = 0;
    auto attempt = [&](const std::string& server) {
        try {
            read(place_at(source, server, bundle), false);
        } catch (const Setback& setback) {  // A proxy may drop what is this large, and pass the parts.
            if (!setback.is(Setback::broken) || ++failures < servers.failover(source.named)->urls.size()) throw;
        }
    };
    servers.persist(attempt, servers.timeouts.transfer_patience_s, source.named);
}

}  // namespace layerfold
