// The native methods of Phone.java, Exchange.java and Keyboard.java. They only copy values to and from the C interface.
#include <dlfcn.h>
#include <jni.h>
#include <layerfold/keyboard.h>
#include <layerfold/phone.h>

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <list>
#include <memory>
#include <string>
#include <vector>

#define NATIVE(type, name) extern "C" JNIEXPORT type JNICALL Java_layerfold_##name

namespace {

struct Binding {
    lf_phone* phone = nullptr;
    JNIEnv* env = nullptr;  ///< This and the Java object are those of the running call.
    jobject self = nullptr;
    ~Binding() { lf_phone_free(phone); }
};

lf_phone* phone_for(JNIEnv* env, jobject self, jlong handle) {
    auto* binding = reinterpret_cast<Binding*>(handle);
    return binding ? (binding->env = env, binding->self = self, binding->phone) : nullptr;
}

lf_exchange* exchange_at(jlong handle) { return reinterpret_cast<lf_exchange*>(handle); }

/// Copies of Java's arrays. A null one gives null.
class Copies {
  public:
    explicit Copies(JNIEnv* env) : env_(env) {}

    size_t size(jobject array) { return array ? env_->GetArrayLength(jarray(array)) : 0; }
    const char* text(jobject array) {
        if (!array) return nullptr;
        std::string& copy = texts_.emplace_back(size(array), 0);
        env_->GetByteArrayRegion(jbyteArray(array), 0, copy.size(), reinterpret_cast<jbyte*>(copy.data()));
        return copy.c_str();
    }
    const uint8_t* bytes(jobject array) { return reinterpret_cast<const uint8_t*>(text(array)); }
    const int32_t* tokens(jobject array) {
        if (!size(array)) return nullptr;
        std::vector<int32_t>& copy = tokens_.emplace_back(size(array));
        env_->GetIntArrayRegion(jintArray(array), 0, copy.size(), copy.data());
        return copy.data();
    }
    /// Android allows few local references, so each is given back.
    std::shared_ptr<_jobject> owned(jobject reference) {
        return {reference, [this](jobject each) { env_->DeleteLocalRef(each); }};
    }
    std::shared_ptr<_jobject> element(jobject array, size_t index) {
        return owned(env_->GetObjectArrayElement(jobjectArray(array), index));
    }
    /// From `Task.packed`.
    lf_task task(jobject packed) {
        enum { MODEL, PROFILE, AMOUNTS, KINDS, START, TASK, COUNT };
        std::shared_ptr<_jobject> parts[COUNT];
        for (size_t i = 0; i < COUNT; i++) parts[i] = element(packed, i);
        auto part = [&](size_t index) { return parts[index].get(); };
        const int32_t* profile = tokens(part(PROFILE));
        lf_task made{};
        made.budget = profile[0], made.reach = profile[1], made.device_class = profile[2];
        enum { SPARE_MEMORY, MEMORY, BATTERY, FLOPS_PER_JOULE };
        auto amount = [&](size_t index) { return number(part(AMOUNTS), index); };
        made.spare_memory_bytes = std::clamp<double>(amount(SPARE_MEMORY), 0, SIZE_MAX / 2 + 1);
        // An app's free memory less its own needs may be negative, which must not read as no limit.
        made.memory_bytes = amount(MEMORY) ? std::clamp<double>(amount(MEMORY), 1, SIZE_MAX / 2 + 1) : 0;
        made.battery_joules = amount(BATTERY);
        made.flops_per_joule = amount(FLOPS_PER_JOULE);
        made.vocabulary = {bytes(part(KINDS)), size(part(KINDS)), 0, tokens(part(START)), size(part(START))};
        made.model = text(part(MODEL));
        made.read_context = &readers_.emplace_back(Reader{this, parts[TASK]});
        made.read = [](void* context, lf_reading* reading) {
            auto* reader = static_cast<Reader*>(context);
            return reader->copies->read(reader->task.get(), *reading);
        };
        return made;
    }

  private:
    struct Reader {
        Copies* copies;
        std::shared_ptr<_jobject> task;
    };

    double number(jobject array, size_t index) {
        jdouble value;
        env_->GetDoubleArrayRegion(jdoubleArray(array), index, 1, &value);
        return value;
    }

    /// Calls `Task.read`. The library catches a lack of memory for the copies, as it does any failure to read.
    const char* read(jobject task, lf_reading& reading) {
        enum { TEXTS, DROPPED_PER_TOKEN, FAILURE, STRINGS };
        enum { NAME, TOKENS, WORD_LENGTHS, UTF8 = TOKENS };
        auto type = owned(env_->GetObjectClass(task));
        jmethodID method = env_->GetMethodID(jclass(type.get()), "read", "()[Ljava/lang/Object;");
        jobject returned = method ? env_->CallObjectMethod(task, method) : nullptr;
        if (env_->ExceptionCheck()) {
            env_->ExceptionClear();
            return "Java has no memory left, or Task.read was stripped from the app";
        }
        auto parts = owned(returned), given = element(returned, TEXTS);
        std::vector<lf_text>& texts = lists_.emplace_back();
        for (size_t i = 0; i < size(given.get()); i++) {
            auto one = element(given.get(), i), ids = element(one.get(), TOKENS);
            texts.push_back({text(element(one.get(), NAME).get()), tokens(ids.get()), size(ids.get()),
                             bytes(element(one.get(), WORD_LENGTHS).get())});
        }
        reading.texts = texts.data();
        reading.text_count = texts.size();
        auto typed = element(returned, STRINGS);
        std::vector<lf_string>& strings = strings_.emplace_back();
        for (size_t i = 0; i < size(typed.get()); i++) {
            auto one = element(typed.get(), i), utf8 = element(one.get(), UTF8);
            strings.push_back({text(element(one.get(), NAME).get()), text(utf8.get()), size(utf8.get())});
        }
        reading.strings = strings.data();
        reading.string_count = strings.size();
        reading.dropped_per_token = number(element(returned, DROPPED_PER_TOKEN).get(), 0);
        return text(element(returned, FAILURE).get());
    }

    JNIEnv* env_;
    std::list<Reader> readers_;
    std::list<std::vector<lf_text>> lists_;
    std::list<std::vector<lf_string>> strings_;
    std::list<std::string> texts_;
    std::list<std::vector<int32_t>> tokens_;
};

template <class T>
T made(T reference) {
    return reference ? reference : throw std::bad_alloc();
}

template <class T>
T out_of_memory(JNIEnv* env) {
    if (!env->ExceptionCheck()) env->ThrowNew(env->FindClass("java/lang/OutOfMemoryError"), "in layerfold");
    return T();
}

template <class Make>
jobjectArray array_of(JNIEnv* env, const char* type, const std::vector<std::string>& parts, Make make) {
    jobjectArray array = made(env->NewObjectArray(parts.size(), made(env->FindClass(type)), nullptr));
    for (size_t i = 0; i < parts.size(); i++) {
        jobject element = make(parts[i]);
        env->SetObjectArrayElement(array, i, element);
        env->DeleteLocalRef(element);
    }
    return array;
}

jobjectArray bytes_of(JNIEnv* env, const std::vector<std::string>& parts) {
    return array_of(env, "[B", parts, [&](const std::string& part) {
        jbyteArray bytes = made(env->NewByteArray(part.size()));
        env->SetByteArrayRegion(bytes, 0, part.size(), reinterpret_cast<const jbyte*>(part.data()));
        return bytes;
    });
}

jobjectArray parts_of(JNIEnv* env, const lf_result* result) {
    std::vector<std::string> parts{lf_status_name(result->status), result->message, result->reason,
                                   result->receipt, result->model};
    for (int64_t number : {int64_t(std::ceil(1000 * result->next_turn_s)), int64_t(result->release),
                           int64_t(result->version), int64_t(result->files_id)})
        parts.push_back(std::to_string(number));
    for (size_t i = 0; i < result->file_count; i++)
        parts.insert(parts.end(), {result->files[i].name, result->files[i].path});
    return bytes_of(env, parts);
}

/// Null if it has thrown in Java.
const OrtApiBase* runtime_at(JNIEnv* env, const char* path) {
    setenv("ORT_DISABLE_TELEMETRY", "1", 1);
    void* library = dlopen(path, RTLD_NOW);
    void* entry = library ? dlsym(library, "OrtGetApiBase") : nullptr;
    if (entry) return reinterpret_cast<const OrtApiBase* (*)()>(entry)();
    std::string why = dlerror();
    env->ThrowNew(made(env->FindClass("java/lang/UnsatisfiedLinkError")), why.c_str());
    return nullptr;
}

lf_link exchange(void* context, const lf_request* request, lf_exchange* exchange) {
    JNIEnv* env = static_cast<Binding*>(context)->env;
    jobject self = static_cast<Binding*>(context)->self;
    jint link = LF_LINK_BROKEN;
    if (env->PushLocalFrame(16)) return env->ExceptionClear(), LF_LINK_BROKEN;
    try {
        std::vector<std::string> head{request->method, request->url};
        head.insert(head.end(), request->headers, request->headers + 2 * request->header_count);
        auto ascii = [&](const std::string& text) { return made(env->NewStringUTF(text.c_str())); };
        jmethodID method = made(env->GetMethodID(env->GetObjectClass(self), "exchange",
                                                 "(J[Ljava/lang/String;JZLjava/lang/String;)I"));
        link = env->CallIntMethod(self, method, reinterpret_cast<jlong>(exchange),
                                  array_of(env, "java/lang/String", head, ascii), jlong(request->body_bytes),
                                  jboolean(request->follows_redirects),
                                  request->authorities ? ascii(request->authorities) : nullptr);
    } catch (const std::bad_alloc&) {
    }
    if (env->ExceptionCheck()) env->ExceptionDescribe(), env->ExceptionClear(), link = LF_LINK_BROKEN;
    env->PopLocalFrame(nullptr);
    return lf_link(link);
}

}  // namespace

NATIVE(jlong, Phone_open)
(JNIEnv* env, jclass, jobjectArray given_urls, jboolean keeps_order, jobject root_key, jobject cluster,
 jobject folder, jobject app_version, jdouble max_epsilon, jdouble max_delta, jdouble patience_s,
 jobject runtime, jobjectArray pins, jobject phone_key, jobject voucher, jboolean are_optional,
 jint least_holders, jint least_phones) try {
    Copies copy(env);
    const OrtApiBase* base = runtime_at(env, copy.text(runtime));
    if (!base) return 0;
    std::vector<const char*> urls;
    for (size_t i = 0; i < copy.size(given_urls); i++)
        urls.push_back(copy.text(copy.element(given_urls, i).get()));
    auto binding = std::make_unique<Binding>();
    lf_config config{urls.data(), urls.size(), keeps_order, copy.text(root_key), copy.text(cluster)};
    config.folder = copy.text(folder), config.app_version = copy.text(app_version);
    config.max_epsilon = max_epsilon, config.max_delta = max_delta, config.patience_s = patience_s;
    std::vector<lf_holder> holders;
    for (size_t i = 0; i + 1 < copy.size(pins); i += 2)
        holders.push_back(
            {copy.text(copy.element(pins, i).get()), copy.text(copy.element(pins, i + 1).get())});
    config.masks = {holders.data(), holders.size(),          copy.text(phone_key),  copy.text(voucher),
                    are_optional,   uint32_t(least_holders), uint32_t(least_phones)};
    config.http = {exchange, binding.get()}, config.runtime = base;
    binding->phone = made(lf_phone_new(&config));
    return reinterpret_cast<jlong>(binding.release());
} catch (const std::bad_alloc&) {
    return out_of_memory<jlong>(env);
}

NATIVE(jobjectArray, Phone_turn)
(JNIEnv* env, jobject self, jlong handle, jobject token, jobjectArray given) try {
    Copies copy(env);
    std::vector<lf_task> tasks;
    constexpr jint SPARE_REFERENCES = 32;  // Each task keeps one.
    if (env->EnsureLocalCapacity(copy.size(given) + SPARE_REFERENCES)) throw std::bad_alloc();
    for (size_t i = 0; i < copy.size(given); i++) tasks.push_back(copy.task(copy.element(given, i).get()));
    return parts_of(
        env, lf_turn_among(phone_for(env, self, handle), copy.text(token), tasks.data(), tasks.size()));
} catch (const std::bad_alloc&) {
    return out_of_memory<jobjectArray>(env);
}

NATIVE(jobjectArray, Phone_release)
(JNIEnv* env, jobject self, jlong handle, jobject token, jobject model, jobject precision) try {
    Copies copy(env);
    return parts_of(env, lf_fetch_release_of(phone_for(env, self, handle), copy.text(token), copy.text(model),
                                             copy.text(precision)));
} catch (const std::bad_alloc&) {
    return out_of_memory<jobjectArray>(env);
}

NATIVE(jobjectArray, Phone_drop)(JNIEnv* env, jobject self, jlong handle, jobject model, jlong files_id) try {
    Copies copy(env);
    return parts_of(env, lf_drop_releases_before(phone_for(env, self, handle), copy.text(model), files_id));
} catch (const std::bad_alloc&) {
    return out_of_memory<jobjectArray>(env);
}

NATIVE(jstring, Phone_publicKey)(JNIEnv* env, jclass, jobject phone_key) try {
    char key[65];
    return lf_public_key(Copies(env).text(phone_key), key) == LF_OK ? env->NewStringUTF(key) : nullptr;
} catch (const std::bad_alloc&) {
    return out_of_memory<jstring>(env);
}

NATIVE(void, Phone_stop)(JNIEnv*, jclass, jlong handle) {
    if (handle) lf_phone_cancel(reinterpret_cast<Binding*>(handle)->phone);
}

NATIVE(void, Phone_free)(JNIEnv*, jclass, jlong handle) { delete reinterpret_cast<Binding*>(handle); }

NATIVE(jlong, Keyboard_open)(JNIEnv* env, jclass, jobject path, jobject runtime) try {
    Copies copy(env);
    const OrtApiBase* base = runtime_at(env, copy.text(runtime));
    return base ? reinterpret_cast<jlong>(made(lf_keyboard_new(base, copy.text(path)))) : 0;
} catch (const std::bad_alloc&) {
    return out_of_memory<jlong>(env);
}

NATIVE(jobjectArray, Keyboard_suggest)(JNIEnv* env, jclass, jlong handle, jobject typed, jdoubleArray chances) try {
    Copies copy(env);
    const char* text = copy.text(typed);
    size_t size = copy.size(typed);
    const lf_suggestions& found = *lf_suggest(reinterpret_cast<lf_keyboard*>(handle), text, size);
    if (found.status) return bytes_of(env, {lf_status_name(found.status) + std::string(": ") + found.message});
    std::vector<std::string> parts{"", std::string(text + size - found.begun_bytes, found.begun_bytes)};
    parts.insert(parts.end(), found.words, found.words + found.count);
    env->SetDoubleArrayRegion(chances, 0, found.count, found.chances);
    return bytes_of(env, parts);
} catch (const std::bad_alloc&) {
    return out_of_memory<jobjectArray>(env);
}

NATIVE(void, Keyboard_free)(JNIEnv*, jclass, jlong handle) { lf_keyboard_free(reinterpret_cast<lf_keyboard*>(handle)); }

NATIVE(jboolean, Exchange_onRead)
(JNIEnv* env, jclass, jlong handle, jlong offset, jbyteArray to, jint count) {
    jbyte* bytes = env->GetByteArrayElements(to, nullptr);
    bool goes_on = bytes && lf_exchange_read(exchange_at(handle), offset, bytes, count);
    if (bytes) env->ReleaseByteArrayElements(to, bytes, 0);
    return goes_on;
}

NATIVE(jboolean, Exchange_onWrite)(JNIEnv* env, jclass, jlong handle, jbyteArray from, jint count) {
    jbyte* bytes = env->GetByteArrayElements(from, nullptr);
    bool goes_on = bytes && lf_exchange_write(exchange_at(handle), bytes, count);
    if (bytes) env->ReleaseByteArrayElements(from, bytes, JNI_ABORT);
    return goes_on;
}

static std::string text_of(JNIEnv* env, jstring given) {
    std::string text(env->GetStringUTFLength(given), 0);
    env->GetStringUTFRegion(given, 0, env->GetStringLength(given), text.data());
    return text;
}

NATIVE(jboolean, Exchange_onHeader)(JNIEnv* env, jclass, jlong handle, jstring name, jstring value) try {
    return lf_exchange_header(exchange_at(handle), text_of(env, name).c_str(), text_of(env, value).c_str());
} catch (const std::bad_alloc&) {
    return out_of_memory<jboolean>(env);
}

NATIVE(jboolean, Exchange_onStatus)(JNIEnv*, jclass, jlong handle, jint status) {
    return lf_exchange_status(exchange_at(handle), status);
}

NATIVE(jboolean, Exchange_onPoll)(JNIEnv*, jclass, jlong handle, jlong unacknowledged_bytes) {
    return lf_exchange_poll(exchange_at(handle), unacknowledged_bytes);
}

NATIVE(void, Exchange_onFailure)(JNIEnv* env, jclass, jlong handle, jstring why) try {
    lf_exchange_explain(exchange_at(handle), text_of(env, why).c_str());
} catch (const std::bad_alloc&) {
    out_of_memory<void>(env);
}
