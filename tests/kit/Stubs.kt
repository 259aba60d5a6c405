// What the manual's Kotlin takes from Android, WorkManager and its app, in the least form that runs on a JVM.
import java.io.File
import java.util.concurrent.TimeUnit
import layerfold.Keyboard

class Context(val noBackupFilesDir: File)
class WorkerParameters

abstract class Worker(val applicationContext: Context, parameters: WorkerParameters) {
    class Result {
        companion object {
            fun success() = Result()
        }
    }

    val isStopped = false
    abstract fun doWork(): Result
    open fun onStopped() {}
}

enum class ExistingWorkPolicy { KEEP, APPEND_OR_REPLACE }
enum class NetworkType { UNMETERED }

class Constraints {
    class Builder {
        fun setRequiresCharging(isRequired: Boolean) = this
        fun setRequiredNetworkType(type: NetworkType) = this
        fun build() = Constraints()
    }
}

class OneTimeWorkRequestBuilder<W : Worker> {
    fun setConstraints(constraints: Constraints) = this
    fun setInitialDelay(delay: Long, unit: TimeUnit) = this
    fun build() = this
}

object WorkManager {
    fun getInstance(context: Context) = this
    fun enqueueUniqueWork(name: String, policy: ExistingWorkPolicy, job: Any) = println("scheduled $policy")
}

object BuildConfig {
    const val VERSION_NAME = "1.0"
}

class Message(val id: String, val text: String)

val SERVER: String = System.getProperty("server")
val ROOT_KEY: String = System.getProperty("root_key")
val CLUSTER_ID: String = System.getProperty("cluster")

fun tokenFromYourServer(): String = System.getProperty("token")
fun typedMessages() = List(40) { Message("message-$it", "see you tonight. Grüße aus Köln.") }.also { println("read") }
fun builtInModel() = File(System.getProperty("built_in"))
fun rememberModel(file: File) = println("model ${file.name}")

/** Runs the worker once for each line of input, and then types. */
fun main() {
    val context = Context(File(System.getProperty("folder")))
    while (readlnOrNull() != null) {
        TurnWorker(context, WorkerParameters()).doWork()
        println("words " + listOf("see you t", "Grü").map { Strip.after(it).first().run { "$word $replaces" } })
    }
    println(runCatching { Keyboard(File("missing")) }.exceptionOrNull())
}
