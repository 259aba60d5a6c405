// For libFuzzer. An input's first byte says which parser gets the rest. Plans are read against the version
// that LAYERFOLD_FUZZ_MANIFEST is the path of. tests/phone/test_fuzz.py makes that, and the first inputs.
#include <sys/mman.h>

#include <cstdlib>

// Between them these bring in every header, so two types with one name cannot go unseen.
#include "choice.h"
#include "crypto.h"
#include "host.h"
#include "masked_body.h"
#include "onnx_check.h"
#include "passes.h"
#include "tally.h"
#include "text.h"
#include "visit.h"

namespace layerfold {
namespace {

const Model& model() {
    static const Model opened = [] {
        std::string path = getenv("LAYERFOLD_FUZZ_MANIFEST"), folder = path.substr(0, path.rfind('/'));
        Cancellation never;
        Folder files(folder, never);
        return Model(files, Manifest(files.text_of(path.substr(folder.size() + 1)), "int6"), {});
    }();
    return opened;
}

std::shared_ptr<File> file_of(const std::string& bytes, int descriptor = memfd_create("input", 0)) {
    auto file = std::make_shared<File>(descriptor, "input");
    file->write(bytes.data(), bytes.size(), 0);
    return file;
}

void read_tensors(const std::string& bytes) {
    for (const auto& [name, stored] : tensors_in(file_of(bytes))) {
        if (stored.type == Stored::Type::other) continue;
        std::vector<float> values(stored.type == Stored::Type::bytes ? stored.size_bytes / 52 * 64
                                                                     : count_of(stored.shape));
        stored.read(values.data(), 0, values.size());
    }
}

void read_notes(const std::string& saved) {
    int descriptor = memfd_create("notes", 0);
    auto file = file_of(blake3_hex(saved) + "\n" + saved, descriptor);
    Notes::read("/proc/self/fd/" + std::to_string(descriptor)).save(getenv("LAYERFOLD_FUZZ_NOTES"));
}

void read_turns(const Invited& invited, const std::string& saved) {
    int descriptor = memfd_create("turns", 0);
    auto file = file_of(saved, descriptor);
    Account account{"/proc/self/fd/" + std::to_string(descriptor), invited.budget};
    account.require_a_turn(invited, std::nullopt, false);
}

void parse(char kind, const std::string& rest) {
    std::string line = rest.substr(0, rest.find('\n')), after = rest.substr(rest.find('\n') + 1);
    if (kind == 'i') (void)Invitation(rest);
    if (kind == 'm') (void)Manifest(rest, "int6");
    if (kind == 'p') (void)Plan(rest, model());
    if (kind == 'o') check_onnx(rest);
    if (kind == 't') read_tensors(rest);
    if (kind == 'c') check_in_answer(rest);
    if (kind == 'r') receipt_in(rest);
    if (kind == 'R') release_in(rest);
    if (kind == 'I') info_in(rest);
    if (kind == 'k') (void)Keyring(rest);
    if (kind == 'M') (void)Terms(rest, "acme");
    if (kind == 'P') problem_in(rest);
    if (kind == 'T') seat_of(rest);
    if (kind == 'n') read_notes(rest);
    if (kind == 's') read_turns(Invited(line), after);
    if (kind == 'v')
        Terms(line, "acme").require_own_voucher({{}, std::string(32, 'k'), after}, {7, "acme", "p", ""});
}

}  // namespace
}  // namespace layerfold

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
    layerfold::model();
    try {
        if (size) layerfold::parse(data[0], {data + 1, size - 1});
    } catch (const layerfold::Setback&) {
    } catch (const layerfold::Failure& failure) {
        lf_status own = data[0] == 'n' ? LF_DAMAGED : data[0] == 's' ? LF_NOT_PRIVATE : LF_NOT_MASKED;
        if (failure.status != LF_UNUSABLE && failure.status != LF_BAD_ARGUMENT && failure.status != own)
            abort();
    }
    return 0;
}
